#!/usr/bin/env python3
"""Two cells are founded while half of the wall clocks are an hour ahead, so one cell's running time is too. The clocks are then mended.
Sessions are saved for half an hour. The cell that is behind loses three of its five machines with notice, and so asks the other for help. Replacements then join it.

Right: times that are far apart stay so, and no lifetime ends early.
Control: the cell loses nothing, and the same machines join."""
from parted import *


def story():
    m, behind, _ = parted_cells()
    client, keys = m.client(name="impatient:unordered"), [f"session{i}" for i in range(100)]
    need(all(client.insist("SET", key, "cart", "EX", 1800) == "OK" for key in keys), "SET failed")
    doomed = behind[:3]
    if not CONTROL:
        m.reclaim(doomed, 15)
    time.sleep(20)
    for name in doomed:
        m.add(m.pool(name))
    time.sleep(25)
    replies = [client.insist("GET", key) for key in keys]
    expect(None not in replies, f"{replies.count(None)} of {len(keys)} sessions of 30 minutes are gone after one")
    need(set(replies) == {b"cart"}, "some reads failed")
    return "every session is there"


check(story, private=True)
