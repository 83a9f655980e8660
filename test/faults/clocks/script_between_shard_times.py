#!/usr/bin/env python3
"""A cell starts on clocks that are five minutes ahead, and one of its shards is written. The clocks are mended.
Keys of other shards are then given an EXAT in 200 s, and a script reads each of them together with the first.

Right (docs/scripts.md): a script across tags is served, and sees a key as GET does.
Control: the clocks are right all along.
"""
from lib import *
from skew import Clocks


def story():
    fleet = Clocks()
    fleet.clocks(0 if CONTROL else 300, "gateway", *(f"n{i}" for i in range(1, 6)))
    fleet.spot(range(1, 6))
    fleet.found(8)
    client = fleet.gateway()
    save(client, {"first": "x"})
    fleet.clocks(0, *fleet.processes)
    time.sleep(8)
    live, failures = 0, []
    for key in (f"k{i}" for i in range(8)):
        need(client.insist("SET", key, "v", "EXAT", int(time.time()) + 200) == "OK", "SET failed")
        if client("GET", key) == b"v":
            live += 1
            if (reply := client("EVAL", "redis.call('INCR', KEYS[3]) return redis.call('GET', KEYS[2])", 3, "first", key, "{first}n")) != b"v":
                failures.append(reply)
    need(live, "every shard's time is ahead")
    expect(not failures, f"{len(failures)} of {live} scripts did not see a live key: {failures[:1]}")
    return f"all {live} scripts were served"


check(story)
