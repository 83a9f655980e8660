#!/usr/bin/env python3
"""Four clients each repeat an ordered pipeline of 1,000 SETs on the same 100,000 keys. Three of six nodes stall for 2 s, five times.

Right: from 3 s after the nodes are back, no two seconds have under a tenth of the rate from before.
Control: no node stalls.
"""
from lib import *


def story():
    fleet, client = small_cluster(16)
    need(within(30, lambda: not str(client("MSET", "a", 1, "b", 2)).startswith("CROSSSLOT")), "the cluster has no transactions")
    served, over = [], threading.Event()

    def work():
        own = Client(client.port, timeout=60)
        while not over.is_set():
            replies = own.pipeline([("SET", f"key:{random.randrange(100_000)}", "v") for _ in range(1000)])
            served.append((time.monotonic(), replies.count("OK")))

    def rates(seconds):
        began = time.monotonic()
        time.sleep(seconds)
        return [sum(n for at, n in served if 0 <= at - began - second < 1) for second in range(seconds)]

    for _ in range(4):
        threading.Thread(target=work, daemon=True).start()
    try:
        usual, worst = sorted(rates(5))[2], []
        for _ in range(5):
            stalled = [] if CONTROL else random.sample(fleet.awake(), 3)
            fleet.freeze(*stalled)
            time.sleep(2)
            fleet.wake(*stalled)
            say(usual, "a second, and after the stall", *(after := rates(8)))
            worst.append(min(a + b for a, b in zip(after[3:], after[4:])) // 2)
    finally:
        over.set()
    expect(min(worst) >= usual / 10, f"the rate was {usual} a second, and 3 s or more after the stalls {worst}")
    return f"the rate was {usual} a second, and at least {min(worst)} after the stalls"


check(story)
