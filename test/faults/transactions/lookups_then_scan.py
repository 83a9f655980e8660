#!/usr/bin/env python3
"""Small transactions across two shards first touch 140 members of a collection of 6,000 (about 300 KB), and then read all of it. No fault.

MULTI: HSET of 140 fields, and RENAME to a live key.
A script: asks SISMEMBER for 140 members, and then stores the length of SMEMBERS in its other key.

Right: both succeed, as the HSET and the RENAME each do alone.
Control: they touch 10 members.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

COUNT = "for i = 1, ARGV[1] do redis.call('sismember', KEYS[1], 'item:' .. i) end return redis.call('set', KEYS[2], #redis.call('smembers', KEYS[1]))"


def story():
    fleet, client = small_cluster(8)
    touched, shard = 10 if CONTROL else 140, fleet.locate("draft")["shard"]
    live = next(k for k in map("live{}".format, range(99)) if fleet.locate(k)["shard"] != shard)
    need(client.insist("HSET", "draft", *(w for i in range(6000) for w in (f"item:{i}", "price 4.50"))) == 6000, "HSET failed")
    need(client.insist("SADD", "{draft}set", *(f"item:{i}" for i in range(6000))) == 6000, "SADD failed")
    need(client("COPY", "draft", live) == 1, "the hash cannot be copied even alone")

    def case(*commands):
        def play():
            for _ in range(3):
                began, reply = time.monotonic(), client.pipeline(commands)[-1]
                if not isinstance(reply, Err):
                    return f"{reply} after {time.monotonic() - began:.2f} s"
            raise Wrong(f"three times: {reply}")
        return play

    change = ("HSET", "draft", *(w for i in range(touched) for w in (f"item:{i}", "price 5.00")))
    return every_case({"MULTI": case(("MULTI",), change, ("RENAME", "draft", live), ("EXEC",)), "script": case(("EVAL", COUNT, 2, "{draft}set", live, touched))})


check(story)
