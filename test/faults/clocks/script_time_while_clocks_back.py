#!/usr/bin/env python3
"""All clocks go back by an hour. 25 s later a script takes locks that end 15 s after its TIME, and then the clocks are mended.

Right (docs/guarantees.md): no lifetime ends early at the mending.
Control: the clocks stay right.
"""
from lib import *
from skew import Clocks


def story():
    fleet = Clocks()
    fleet.spot(range(1, 6))
    fleet.found(1)
    client = fleet.gateway()
    save(client, {"warm": "x"})
    fleet.clocks(0 if CONTROL else -3600, *fleet.processes)
    time.sleep(25)
    keys, began = [f"lock{i}" for i in range(20)], time.monotonic()
    for key in keys:
        need(client.insist("EVAL", "return redis.call('SET', KEYS[1], 'x', 'EXAT', redis.call('TIME')[1] + 15)", 1, key) == "OK", "no lock")
    fleet.clocks(0, *fleet.processes)
    time.sleep(7)
    gone = sum(client.insist("GET", key) is None for key in keys)
    need(time.monotonic() - began < 13, "the story was too slow")
    expect(not gone, f"7 s into a lifetime of 15 s, {gone} of {len(keys)} locks are gone")
    time.sleep(11)
    left = sum(client.insist("GET", key) is not None for key in keys)
    expect(not left, f"3 s after their end, {left} of {len(keys)} locks are still held")
    return "the locks lasted their time"


check(story)
