#!/usr/bin/env python3
"""All six machines of 400 tiny shards get 30 s of notice. Three join with links of MBIT (1), and one of those dies after AFTER (8) s.
Right: every shard serves reads within 45 s of the deadline, with no `recover`. CONTROL=1 lets all three live.
"""
from cells import *

SHARDS = 400


def story():
    m = Cells(SHARDS, founding=())
    saved = save(m.client(), {f"key{i}": b"x" * 100 for i in range(800)})
    need(within(60, m.healthy), "the loaded cluster did not get healthy")
    old, m.mbit = m.machines(), int(E("MBIT", 1))
    m.extra = ("--link-mbit", m.mbit)
    m.reclaim(old, 30)
    sound = [m.add(pool) for pool in ("a3", "b3", "c3")]
    for name in sound:
        m.limit(name)
    time.sleep(float(E("AFTER", 8)))
    m.freeze(*sound[:0 if CONTROL else 1])
    need(within(40, lambda: not set(old) & set(m.address)), "nodes outlived their notice")
    time.sleep(15)
    say("15 s after the deadline:", m.status()["shards"])
    within(30, lambda: not m.status()["shards"]["unavailable"], pause=3)
    shards = m.status()["shards"]
    plan = m.command("recover", "--all-silent", "--dry-run").stdout
    expect(not shards["unavailable"], f"{shards}, and {plan.count('ALL ITS DATA IS LOST')} have no copy")
    return f"{shards}"


check(story, private=True)
