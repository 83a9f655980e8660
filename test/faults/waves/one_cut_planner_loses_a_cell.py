#!/usr/bin/env python3
"""Two cells of six. All of one gets 30 s of notice while one machine of the other, its planner, cannot be reached from there.
The other five are idle and reached by all. With OWN=1 it is the doomed cell's planner that cannot reach the other cell.
ADDED=1 adds the second cell instead of founding it.

Right (P6, P27): every saved key outlasts the wave, at worst by `recover`.
Control: the fault hits a machine that is not the planner.
"""
from cells import *


def story():
    if E("ADDED"):
        m = Cells(24)
        time.sleep(4)
        m.grow()
        time.sleep(45)  # until no machine is another cell's guest
    else:
        m = Cells(24, founding=(), each=2, cells=2)
    saved, cells = some_keys(m), (m.cell(0), m.cell(1))
    time.sleep(6)
    side, status = 0 if E("OWN") else 1, m.status()
    planner = next(x["name"] for x in status["machines"] if str(x["id"]) == str(status["cells"][side]["planner"]))
    one = next(n for n in cells[side] if (n == planner) != CONTROL)
    system("nft", "add element ip t cut { %s }" % ", ".join(f"{m.ip[one]} . {m.ip[n]}, {m.ip[n]} . {m.ip[one]}" for n in cells[1 - side]))
    m.reclaim(cells[0], 30)
    time.sleep(33)
    m.heal()
    time.sleep(12)
    held = m.held()
    if not unread(m.client(), saved):
        return "every key outlasted the wave"
    empty = m.recover()
    missing = m.missing(saved)
    expect(not missing, f"{empty} of 24 shards and {missing} of {len(saved)} saved keys were lost. Those that stayed held (cell, replicas) {held}")
    return "every key outlasted the wave, but needed `recover`"


check(story, private=True)
