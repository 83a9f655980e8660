#!/usr/bin/env python3
"""Two founded cells' running times are an hour apart. Sessions are saved for half an hour.
The cell that is behind is reclaimed with notice, and `recover` rebuilds its shards from the copies that the other has salvaged.

Right: every session is there.
Control: the cell that is ahead is reclaimed."""
from parted import *


def story():
    m, behind, ahead = parted_cells()
    client, keys = m.client(), [f"session{i}" for i in range(100)]
    need(all(client.insist("SET", key, "cart", "EX", 1800) == "OK" for key in keys), "SET failed")
    m.reclaim(ahead if CONTROL else behind, 25)
    time.sleep(33)
    need(m.recover() == 0, "some shards were not salvaged")
    need(within(40, m.healthy), "the cluster did not get healthy")
    expect_saved(m.client(), dict.fromkeys(keys, b"cart"), 5, "after recover")
    return "every session is there"


check(story, private=True)
