#!/usr/bin/env python3
"""Two cells. A wave with notice leaves two machines of one pool, one in each cell, so every shard parks on one voter.
Half a minute later one of the two is destroyed. ADDED=1 adds the second cell instead of founding it.

Right (P2, replication.md): each parked shard has a spare copy on the other machine, so `recover` finds every saved key.
Control: the same machines are one cell.
"""
from cells import *


def story():
    if E("ADDED"):
        m = Cells(24)
        time.sleep(4)
        m.grow()
        time.sleep(45)  # until no machine is another cell's guest
    else:
        m = Cells(24, founding=(), each=2, cells=1 if CONTROL else 2)
    saved, stay = some_keys(m), m.machines("a1")
    m.reclaim([n for n in m.machines() if n not in stay], 30)
    time.sleep(60)
    need(not unread(m.client(), saved), "the parked shards serve no reads")
    held = m.held()
    m.reclaim([max(stay, key=lambda n: held[n][1])], 0)
    time.sleep(15)
    empty = m.recover()
    missing = m.missing(saved)
    expect(not missing, f"the two that stayed held (cell, replicas) {held}. With one of them {empty} of 24 shards and {missing} of {len(saved)} saved keys were lost")
    return f"the two that stayed held {held}, and every key outlasted one of them"


check(story, private=True)
