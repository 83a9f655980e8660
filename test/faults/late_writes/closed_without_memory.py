#!/usr/bin/env python3
"""Open transactions hold a tenth of a gateway's --memory-mb, so it reads no input ahead. While it stands still for a moment, a client
connects, writes as much of a pipeline of SETs as the sockets take, closes, and writes the same keys on a connection that it has already.

Right: in each of 20 tries, every key that was acknowledged as new reads as new.
Control: no transaction is open.
"""
from lib import *

KEYS, MEMORY_MB, TRIES = 50, 256, 20


def story():
    fleet, _ = small_cluster(8, nodes=5)
    fresh = fleet.gateway("--memory-mb", MEMORY_MB)
    holders = []
    while not CONTROL and int(fresh("INFO").partition(b"mem_clients_normal:")[2].split(b"\r")[0]) < MEMORY_MB * 2**20 // 10:
        holders.append(Client(fresh.port))
        need(holders[-1].pipeline([("MULTI",), ("SET", "held", "x" * 60_000)])[1] == "QUEUED", "a transaction was refused")
    keys, bad = [b"k%d" % i for i in range(KEYS)], 0
    pipeline = b"".join(b"*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$500\r\n%s\r\n" % (len(k), k, b"o" * 500) for k in keys) * 100
    for _ in range(TRIES):
        fleet.freeze("gateway")
        with socket.create_connection(("127.0.0.1", fresh.port)) as old:
            old.setblocking(False)
            old.send(pipeline)
        waking = threading.Timer(0.05, fleet.wake, ["gateway"])
        waking.start()
        replies = fresh.pipeline([("SET", k, "new") for k in keys])
        waking.join()
        need(within(20, lambda: b"connected_clients:%d\r" % (len(holders) + 1) in fresh("INFO", "clients")), "the old connection stays")
        need("OK" in replies, f"no new write was confirmed: {replies[0]}")
        bad += any(r == "OK" and fresh.insist("GET", k) != b"new" for r, k in zip(replies, keys))
    expect(not bad, f"an old write came last in {bad} of {TRIES} tries")
    return f"no old write came last in {TRIES} tries"


check(story)
