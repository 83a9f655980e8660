#!/usr/bin/env python3
"""Each client sends SET key old, on a patient connection.
Their gateway is cut off for 20 s: from the nodes just before that, and from its clients half a second later.
A client gives up after 3 s, and closes. 10 s into the cut it confirms SET key new through another gateway. Then the cut heals.

Right: every key stays new. An unanswered write can overwrite a later one only for about 3 s.
Control: the connections use no key of RQ's. AT_ONCE=1 cuts everything in one step, while the clients write as fast as they can."""
import struct
from market import *

CLIENTS, CUT = 20, int(E("CUT", 20))


def story():
    market = Market({pool: 1 for pool in ("a1", "a2", "b1", "b2", "c1")}, 4)

    def connect(gate):
        client = Client(0)
        client.socket = socket.create_connection((market.ip[gate], 6379), 3)
        client.file = client.socket.makefile("rb")
        need(client("AUTH", PASSWORD) == "OK", "AUTH failed")
        return client

    def write(key, client):
        if E("AT_ONCE"):  # or the client's kernel would send an unacknowledged command again after the cut
            client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        with client.socket, client.file:
            while client("SET", key, "old") == "OK":
                pass

    def firewall(rules):
        system("nsenter", "--net=/run/netns/g0", "nft", rules)
    time.sleep(3)
    other, clients = connect("g1"), {f"cart:{i}": connect("g0") for i in range(CLIENTS)}
    for key, client in clients.items():
        save(client, {key: b"first"})
        client("CLIENT", "SETNAME", "plain" if CONTROL else "patient")
    began = time.monotonic()
    if not E("AT_ONCE"):
        system("nft", f"add element ip t gone {{ {market.ip['g0']} }}")
    for item in clients.items():
        threading.Thread(target=write, args=item, daemon=True).start()
    time.sleep(0.5)
    firewall("add table ip cut; " + "; ".join(f"add chain ip cut {way} {{ type filter hook {way} priority 0; policy drop; }}" for way in ("input", "output")))
    time.sleep(9.5)
    save(other, dict.fromkeys(clients, b"new"))
    time.sleep(max(began + CUT - time.monotonic(), 0))
    firewall("delete table ip cut")
    system("nft", "flush set ip t gone")
    time.sleep(10)
    undone = [key for key in clients if other.insist("GET", key) == b"old"]
    finding = f"{len(undone)} of {len(clients)} confirmed writes were overwritten by writes that had been sent {CUT} s earlier"
    expect(not undone, finding)
    return finding


check(story, private=True)
