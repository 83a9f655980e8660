#!/usr/bin/env python3
"""A gateway with --hold 60s has sent some SETs to nodes that are paused, and gets SIGTERM. Once it has answered UNKNOWN, the nodes wake
with the SETs in their sockets. The client reads its keys through a second gateway.

Right: no SET is applied after its UNKNOWN. This is tried twice.
Control: the hold is 10 s.
"""
from lib import *

KEYS = [f"k{i}" for i in range(10)]


def story():
    fleet, second = small_cluster(1, nodes=5)
    for _ in range(2):
        need(within(30, fleet.healthy), "the shard is not healthy")
        clients = [Client(port, 30) for port in [free_port()] * len(KEYS)]
        fleet.start("first", "gateway", "--listen", f"127.0.0.1:{clients[0].port}", "--seed", fleet.addresses(fleet.awake()), "--hold", "10s" if CONTROL else "60s")
        for client, key in zip(clients, KEYS):
            save(client, {key: "start"})
        nodes, replies = fleet.voters(KEYS[0]), []
        fleet.freeze(*nodes)
        threads = [threading.Thread(target=lambda c, k: replies.append(c("SET", k, "old")), args=x) for x in zip(clients, KEYS)]
        for t in threads:
            t.start()
        time.sleep(0.5)
        fleet.send(signal.SIGTERM, "first")
        for t in threads:
            t.join()
        need(all(r.startswith("UNKNOWN") for r in replies), f"the replies were {set(replies)}")
        fleet.wake(*nodes)
        time.sleep(3)
        late = sum(second.insist("GET", key) == b"old" for key in KEYS)
        expect(not late, f"{late} of {len(KEYS)} writes were applied after their UNKNOWN")
    return "no write was applied after its UNKNOWN"


check(story)
