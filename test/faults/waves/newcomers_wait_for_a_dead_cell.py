#!/usr/bin/env python3
"""Three cells. The first gets 30 s of notice, and the others ten seconds later. Three replacements start as the first
cell goes, with only live seeds, so they have ten seconds to take 24 nearly empty shards.

Right (P27, P33): they join at once, and every saved key outlasts the wave.
Control: the cell that goes first is the last one by number.
"""
from cells import *

CELLS, GAP = 3, int(E("GAP", 10))


def story():
    m = Cells(24, founding=(), each=CELLS, cells=CELLS)
    saved, first = some_keys(m), m.cell(CELLS - 1 if CONTROL else 0)
    rest = [n for n in m.machines() if n not in first]
    time.sleep(6)
    m.reclaim(first, 30)
    time.sleep(GAP)
    m.reclaim(rest, 30)
    need(within(40, lambda: not set(first) & set(m.address), 0.05), "the first cell did not go")
    began, new = time.time(), [m.add(pool) for pool in POOLS[:3]]
    joined = within(GAP + 8, lambda: all("joined" in open(m.path(n + ".log")).read() for n in new), 0.1)
    took = f"joined in {time.time() - began:.1f} s" if joined else "never joined"
    time.sleep(max(0, began + GAP + 8 - time.time()))
    expect_saved(m.client(), saved, 10, f"after the wave, the new machines {took}, and")
    return f"the new machines {took}, and every key outlasted the wave"


check(story, private=True)
