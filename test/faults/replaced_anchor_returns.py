#!/usr/bin/env python3
"""An anchor's node is down until its standbys have taken over. Then all spot machines get 30 s of notice, on links too thin to copy, and it returns with its disk.

Right: it keeps its copies, so `recover --accept-data-loss` finds every shard. Writes made in its absence may be missing.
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
        time.sleep(9)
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
    if within(15, m.healthy):
        return "every shard came back by itself"
    done = m.command("recover", "--all-silent", "--accept-data-loss")
    need(done.returncode == 0, f"recover failed: {done.stderr}")
    lost = done.stdout.count("ALL ITS DATA IS LOST")
    expect(not lost, f"{lost} of 24 shards have no copy, though their anchor came back with its disk")
    expect(within(60, m.healthy), f"a minute after recover, {m.health()}")
    return f"every shard is found, {done.stdout.count('Rebuild shard')} of them by recover"


check(story, private=True)
