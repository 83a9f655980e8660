#!/usr/bin/env python3
"""Two cells. All of one gets 30 s of notice while a zone is cut off. Its shards move in time, and the cut heals once it has gone.

Right (P141, P142): since every shard serves on five voters, the status says so, and `wait` returns.
Control: nothing is cut.
"""
from cells import *


def story():
    m = Cells(24, founding=(), each=2, cells=2)
    saved = some_keys(m)
    time.sleep(6)
    doomed = m.cell(0)
    if not CONTROL:
        m.cut(m.machines(E("ZONE", "b")))
    m.reclaim(doomed, 30)
    time.sleep(33)
    m.heal()
    expect_saved(m.client(), saved, 10, "after the wave")
    expect(within(75, m.healthy, 2), f"every key is served, but 75 s later the status of 24 shards says {m.status()['shards']}")
    return "the status calls every shard healthy"


check(story, private=True)
