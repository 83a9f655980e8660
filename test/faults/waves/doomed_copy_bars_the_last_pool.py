#!/usr/bin/env python3
"""All machines, in five pools, get 30 s of notice with one deadline. One of pool b1 sees it a moment before the others, so its
shards begin to move within that pool. Then a replacement starts in pool b1, and stays.
A copy must end just as its machine sees the notice. If none does, the notices are withdrawn and the wave begins again.

Right (P6, P27, P29): every shard parks on the replacement, and every saved key can be read once the machines have gone.
Control: each replacement is of a new pool.
"""
from cells import *

SHARDS, WAVES = 100, 10


def story():
    m = Cells(SHARDS, founding=("--no-standbys",), pools=POOLS[:5], each=2)
    saved = some_keys(m, 600)
    for wave in range(1, WAVES + 1):
        m.notices.clear()
        time.sleep(5)
        old, held, deadline = m.machines(), m.held(), int(time.time()) + 32
        m.notices[m.ip[max(m.machines("b1"), key=lambda name: held.get(name, (0, 0)))]] = deadline
        time.sleep(random.uniform(0, .5))
        m.notices.update({m.ip[name]: deadline for name in old})
        time.sleep(1.5)
        m.add(f"b{wave + 2}" if CONTROL else "b1")
        time.sleep(2)
        if not within(15, lambda: m.status().get("shards", {}).get("by_safe_copies", [1])[0] == 0):
            say(m.health())
            break
    time.sleep(max(deadline - time.time(), 0))
    m.reclaim(old, 0)
    time.sleep(8)
    expect_saved(m.client(), saved, 5, f"after wave {wave}, {m.status()['shards']['unavailable']} of {SHARDS} shards are unavailable, and")
    return f"every key outlasted wave {wave}"


check(story, private=True)
