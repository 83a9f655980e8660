#!/usr/bin/env python3
"""A read-only script across tags lists a sorted set with ZRANGE, and adds up ZSCORE of each member. One client, no fault.
It is tried on sets of several sizes, all under the limit of 12 MiB.

Right: it answers each time, as 805eb72 does.
Control: the keys share a tag.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

SUM = "local n = 0 for _, m in ipairs(redis.call('zrange', KEYS[1], 0, -1)) do n = n + redis.call('zscore', KEYS[1], m) end return n"


def story():
    _, client = small_cluster(8, nodes=5, memory_mb=1024)
    tag, calls, right = "{t}" if CONTROL else "", [], True
    for size, width in (1000, 20), (5000, 20), (20000, 20), (2000, 300), (7000, 300):
        key = f"{tag}z{size}"
        for first in range(0, size, 500):
            need(client.insist("ZADD", key, *(w for i in range(first, first + 500) for w in (i, f"{i:06}" + "x" * width))) == 500, "ZADD failed")
        began = time.monotonic()
        reply = client("EVAL", SUM, 4, key, tag + "c1", tag + "c2", tag + "c3")
        calls.append((size, width, str(reply)[:10], round(time.monotonic() - began, 2)))
        right &= reply == size * (size - 1) // 2
    expect(right, f"members, width, reply and seconds: {calls}")
    return f"members, width, reply and seconds: {calls}"


check(story)
