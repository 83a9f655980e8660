#!/usr/bin/env python3
"""An anchor's node is down until its standbys have taken over. Then all spot machines get 30 s of notice, on links too thin to copy, and it returns with its disk.

Right: its copies catch up from the log, so every shard comes back by itself, with every saved write. DOWN sets the seconds of its absence.
Control: the node stays up.
"""
from market import *

POOLS = "a1", "a2", "b1", "b2", "c1", "c2"


def story():
    m = Market(dict.fromkeys(POOLS, 1), 24, on_demand=2, gateways=1)
    m.traffic("-carts", 4000, "-size", 16384, "-scale", 0.05)
    m.mbit = 3
    for name in m.machines():
        m.limit(name)
    if not CONTROL:
        m.kill("n2")
        time.sleep(int(E("DOWN", 9)))
    m.reclaim(m.machines(*POOLS), 30)
    time.sleep(2)
    if not CONTROL:
        m.restart("n2")
    need(within(40, lambda: len(m.address) == 2), "nodes outlived their notice")
    m.mbit = 0
    for name in m.machines():
        m.unlimit(name)
    for pool in POOLS[:5]:
        m.add(pool)
    expect(within(60, m.healthy), f"a minute after the new machines came, {m.health()}")
    return f"every shard came back by itself; {m.verdict()}"


check(story, private=True)
