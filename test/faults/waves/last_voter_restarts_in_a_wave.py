#!/usr/bin/env python3
"""Four of five machines get 15 s of notice. Six seconds before their deadline the fifth node crashes, and it is back with its disk just after.

Right: no write is acknowledged that only the four hold, so every saved one is read, if need be after `recover --accept-data-loss`.
Control: the node is back after a second.
"""
from market import *


def story():
    m = Market({pool: 1 for pool in ("a1", "a2", "b1", "b2", "c1")}, 8, gateways=1)
    m.traffic("-carts", 200)
    *leaving, last = m.machines()
    m.reclaim(leaving, 15)
    time.sleep(m.notices[m.ip[leaving[0]]] - 6 - time.time())
    m.kill(last)
    time.sleep(1 if CONTROL else 7)
    m.restart(last)
    need(within(20, lambda: len(m.address) == 1), "nodes outlived their notice")
    for pool in "b3", "c3":
        m.add(pool)
    time.sleep(10)
    m.command("recover", "--all-silent", "--accept-data-loss", "--nothing-else-runs")
    return m.verdict()


check(story, private=True)
