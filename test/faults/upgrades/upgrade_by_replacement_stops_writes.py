#!/usr/bin/env python3
"""Six machines of the last release (LAST_SPOTKV) hold 32 MB under a light load, on links of 20 Mbit/s. Six of this release join, and the old ones get 30 s of notice.

Right: no call fails, or takes over 2 s.
Control: the first six run this release too.
"""
from cells import *


def story():
    new = lib._binary
    need(old := shutil.which(E("LAST_SPOTKV", "")), "LAST_SPOTKV must name the last release")
    lib._binary = new if CONTROL else old
    m = Market({pool: 1 for pool in POOLS}, 24, mbit=20, gateways=1)
    m.traffic("-scale", 0.15, "-carts", 8000)
    first = m.machines()
    m.binary = lib._binary = new
    for pool in POOLS:
        m.add(pool)
    time.sleep(1)
    m.reclaim(first, 30)
    time.sleep(38)
    rows, seen = m.seconds(), m.seen()
    totals = m.verdict()
    expect(all(longest <= 2000 and not failures for _, longest, failures in rows), f"{seen}; {totals}")
    return seen


check(story, private=True)
