#!/usr/bin/env python3
"""Forty leaderboards have 1,000 short members each (about 1 MB of names in all). A read-only script that declares them all
reads the nine deciles of each with ZRANGE. One client, no fault. It is sent three times.

Right: it answers each time, as 805eb72 does in about a second.
Control: the keys share a tag.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

DECILES = """local sum = 0
for _, key in ipairs(KEYS) do
  for i = 1, 9 do sum = sum + redis.call('zrange', key, i * 100, i * 100, 'withscores')[2] end
end
return sum"""


def story():
    _, client = small_cluster(8, nodes=5, memory_mb=1024)
    keys = [f"{{board}}{i}" if CONTROL else f"board{i}" for i in range(40)]
    for key in keys:
        need(client.insist("ZADD", key, *(w for i in range(1000) for w in (i, f"player{i:020}"))) == 1000, "ZADD failed")
    calls = []
    for _ in range(3):
        began = time.monotonic()
        calls.append((client("EVAL", DECILES, len(keys), *keys), round(time.monotonic() - began, 2)))
    expect(all(reply == 4500 * len(keys) for reply, _ in calls), f"replies and seconds: {calls}")
    return f"replies and seconds: {calls}"


check(story)
