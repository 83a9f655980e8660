#!/usr/bin/env python3
"""A script reads one field of 2 bytes from each of 1,200 hashes of 13 KB, on 128 shards. One client, no fault.

Right: it is served, since it reads a few KB of the 12 MiB that it may.
Control: the hashes are larger, 18 KB each.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

SUM = "local n = 0 for i = 1, #KEYS do n = n + (redis.call('hget', KEYS[i], 'total') or 0) end return n"


def story():
    _, client = small_cluster(128, nodes=5, memory_mb=1024)
    keys = [f"cart:{i}" for i in range(1200)]
    items = [word for i in range(18 if CONTROL else 13) for word in (f"item{i}", "x" * 1000)]
    for first in range(0, len(keys), 50):
        need(all(isinstance(r, int) for r in client.pipeline([("HSET", key, "total", 10, *items) for key in keys[first:first + 50]])), "filling failed")
    replies = [client(command, SUM, len(keys), *keys) for command in ("EVAL", "EVAL_RO") * 3]
    expect(replies.count(12000) >= 4, f"a script that reads 2,400 bytes of values got {set(replies)}")
    return f"it got {replies}"


check(story)
