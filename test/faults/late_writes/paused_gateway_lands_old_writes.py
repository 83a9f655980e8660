#!/usr/bin/env python3
"""Clients repeat SET key old, on RQ's keys, whose writes wait through outages. Their gateway's machine stands still for 20 s:
its process is stopped, and 0.2 s later its network. A client gives up after 3 s, and closes. 10 s into the pause it confirms
SET key new through another gateway. Then the machine goes on.

Right: every key stays new. An unanswered write can overwrite a later one only for about 3 s.
The gateway keeps such writes for a minute, while it waits for lost closes, so the keys are watched for AFTER (80) s.
Control: the keys are not RQ's."""
from market import *

CLIENTS, PAUSE = 20, int(E("PAUSE", 20))


def story():
    market = Market({pool: 1 for pool in ("a1", "a2", "b1", "b2", "c1")}, 4)

    def connect(gate):
        client = Client(0)
        client.socket = socket.create_connection((market.ip[gate], 6379), 3)
        client.file = client.socket.makefile("rb")
        need(client("AUTH", PASSWORD) == "OK", "AUTH failed")
        return client

    def write(key, client):
        with client.socket, client.file:
            while client("SET", key, "old") == "OK":
                time.sleep(0.01)

    def firewall(rules):
        system("nsenter", "--net=/run/netns/g0", "nft", rules)
    time.sleep(3)
    other, clients = connect("g1"), {f"{'cart' if CONTROL else 'rq:job'}:{i}": connect("g0") for i in range(CLIENTS)}
    for key, client in clients.items():
        save(client, {key: b"first"})
        client.pipeline([("CLIENT", "SETINFO", "LIB-NAME", "redis-py"), ("EXISTS", "queues" if CONTROL else "rq:queues")])
        threading.Thread(target=write, args=(key, client), daemon=True).start()
    time.sleep(0.5)
    began = time.monotonic()
    market.freeze("g0")
    time.sleep(0.1)  # so that no client's kernel has a command to send again
    firewall("add table ip cut; " + "; ".join(f"add chain ip cut {way} {{ type filter hook {way} priority 0; policy drop; }}" for way in ("input", "output")))
    time.sleep(10)
    save(other, dict.fromkeys(clients, b"new"))
    time.sleep(max(began + PAUSE - time.monotonic(), 0))
    firewall("delete table ip cut")
    market.wake("g0")

    def overwritten():
        values = {key: other.insist("GET", key) for key in clients}
        need(set(values.values()) <= {b"old", b"new"}, f"the keys read as {set(values.values())}")
        return [key for key, value in values.items() if value == b"old"]
    undone = within(int(E("AFTER", 80)), overwritten, pause=1)
    finding = f"{len(undone)} of {len(clients)} confirmed writes were overwritten by writes that had been sent {PAUSE} s earlier"
    expect(not undone, finding)
    return finding


check(story, private=True)
