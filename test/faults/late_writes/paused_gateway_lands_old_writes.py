#!/usr/bin/env python3
"""Clients repeat SET key old, on connections of redis-py that have used one of RQ's keys. Their gateway's machine stands still for 20 s:
its process is stopped, and 0.2 s later its network. A client gives up after 3 s, and closes. 10 s into the pause it confirms
SET key new through another gateway. Then the machine goes on.

Right: every key stays new. An unanswered write can overwrite a later one only for about 3 s.
Control: the connections use no key of RQ's. AFTER=80 reads the keys only once the gateway has stopped waiting for lost closes."""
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
    other, clients = connect("g1"), {f"cart:{i}": connect("g0") for i in range(CLIENTS)}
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
    time.sleep(int(E("AFTER", 8)))
    undone = [key for key in clients if other.insist("GET", key) == b"old"]
    finding = f"{len(undone)} of {len(clients)} confirmed writes were overwritten by writes that had been sent {PAUSE} s earlier"
    expect(not undone, finding)
    return finding


check(story, private=True)
