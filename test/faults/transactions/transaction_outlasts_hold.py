#!/usr/bin/env python3
"""Clients count orders on two shards with MULTI, while the nodes stall twice, for under 2.5 s each time.

Like go-redis at its defaults, a client that has no reply after 3 s sends its transaction again on a new connection.
Right: the gateway answers a write within its hold of 2.5 s, so nothing is sent twice, and nothing is counted twice.
The control gives each client's two keys one tag.
"""
from lib import *

CLIENTS = 60


def story():
    fleet, client = small_cluster(16)
    within(20, lambda: format_of(client) >= 3)
    nodes, late, sent = fleet.awake(), [], []

    def order(name):
        first, second = (f"{{{name}}}a", f"{{{name}}}b") if CONTROL else (f"{name}a", f"{name}b")
        own, transaction = Client(client.port, timeout=3), [("MULTI",), ("INCR", first), ("INCR", second), ("EXEC",)]
        for _ in range(4):
            reply = own.pipeline(transaction)[-1]
            if not (isinstance(reply, Err) and reply.startswith("LOST")):
                break
            late.append(name)
        sent.append(first)

    for turn, gap in enumerate([0.002, 0.004, 0.008, 0.016, 0.03] * 2):
        fleet.freeze(*nodes)
        threads = [threading.Thread(target=order, args=(f"order{turn}.{i}",)) for i in range(CLIENTS)]
        for t in threads:
            t.start()
        time.sleep(1.5)
        fleet.send(signal.SIGCONT, *nodes)
        time.sleep(gap)
        fleet.freeze(*nodes)
        time.sleep(1.7)
        fleet.wake(*nodes)
        for t in threads:
            t.join()
        time.sleep(3)
        twice = [key for key in sent if client.insist("GET", key) == b"2"]
        say(f"after {turn + 1} turns: {len(sent)} transactions, {len(late)} unanswered after 3 s, {len(twice)} counted twice")
        if twice:
            break
    expect(not late, f"{len(late)} of {len(sent)} transactions had no answer after 3 s, and {len(twice)} were counted twice")
    return f"all {len(sent)} transactions were answered within 3 s, and none was counted twice"


check(story)
