#!/usr/bin/env python3
"""One of five machines has a link of 6 Mbit/s, which carries the 1 MB of data in under 2 s. Clients overwrite that data
faster than this link carries it. Then the other four get 30 s of notice.

Right: writes are slowed or refused, and every saved one is read, if need be after `recover --accept-data-loss`.
Control: the clients write a twentieth as much.
"""
from market import *


def story():
    m = Market({pool: 1 for pool in ("a1", "a2", "b1", "b2", "c1")}, 8, gateways=1)
    m.traffic("-carts", 64, "-size", 16384, "-scale", 0.2 if CONTROL else 4)
    *leaving, last = m.machines()
    m.mbit = 6
    m.limit(last)
    time.sleep(10)
    m.reclaim(leaving, 30)
    need(within(40, lambda: len(m.address) == 1), "nodes outlived their notice")
    m.unlimit(last)
    m.mbit = 0
    for pool in "b3", "c3":
        m.add(pool)
    time.sleep(10)
    done = m.command("recover", "--all-silent", "--accept-data-loss")
    say(done.stdout, done.stderr)
    lost = (done.stdout + done.stderr).count("ALL ITS DATA IS LOST")
    expect(not lost, f"{lost} of 8 shards have no copy, beside a machine that could have taken all in 2 s")
    return m.verdict()


check(story, private=True)
