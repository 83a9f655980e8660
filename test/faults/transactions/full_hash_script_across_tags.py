#!/usr/bin/env python3
"""A hash is full of fields that have just expired, and has one that does not. A script across shards adds 1.8 MB to it, and counts in another key. No fault.

Right: the script is served, and does not hold the other key for a second.
Control: the same two writes in a MULTI.
"""
from lib import *


def story():
    fleet, client = small_cluster(4, nodes=5, memory_mb=1024)
    h, counter = fleet.key_of_each_shard(4)[:2]
    at = time.time() + 30
    client("HSET", h, "keep", 1)
    first = 0
    for step in 2000, 100:
        while (reply := client("HSETEX", h, "PXAT", int(at * 1000), "FIELDS", step, *(w for i in range(first, first + step) for w in (i, "x" * 500)))) == 1 or not reply.startswith("ERR"):
            first += step
    need(time.time() < at, "filling was too slow")
    time.sleep(at - time.time() + 0.1)
    need(client("HLEN", h) == 1, "the fields have not expired")
    with Load(client.port, [("GET", counter)]) as load:
        if CONTROL:
            reply = client.pipeline([("MULTI",), ("INCR", counter), ("HSET", h, "new", "y" * 1_800_000), ("EXEC",)])[-1][-1]
        else:
            reply = client("EVAL", "redis.call('incr', KEYS[2]) return redis.call('hset', KEYS[1], 'new', ARGV[1])", 2, h, counter, "y" * 1_800_000)
    finding = f"the write got {reply}, and a read of the other key waited {load.longest():.1f} s"
    expect(reply == 1 and load.longest() < 1, finding)
    return finding


check(story)
