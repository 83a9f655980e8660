#!/usr/bin/env python3
"""Two cells are founded while half of the wall clocks are an hour ahead, so one cell's running time is too. The clocks are then mended.
The cell that is ahead is reclaimed with notice, and `recover` rebuilds its shards from the copies that the other has salvaged.
Only then does a client take locks of 2 s.

Right: they are gone 15 s later.
Control: the cell that is behind is reclaimed."""
from parted import *


def story():
    m, behind, ahead = parted_cells()
    doomed = behind if CONTROL else ahead
    some_keys(m)
    m.reclaim(doomed, 25)
    time.sleep(33)
    need(m.recover() == 0, "some shards were not salvaged")
    need(within(40, m.healthy), "the cluster did not get healthy")
    client, keys = m.client(), [f"lock{i}" for i in range(100)]
    need(all(client.insist("SET", key, "held", "EX", 2) == "OK" for key in keys), "SET failed")
    time.sleep(15)
    left = [client.insist("PTTL", key) for key in keys]
    need(not any(isinstance(ms, Err) for ms in left), "some reads failed")
    expect(set(left) == {-2}, f"after 15 s, {len(keys) - left.count(-2)} of {len(keys)} locks of 2 s are held, with up to {max(left)} ms left")
    return "every lock has ended"


check(story, private=True)
