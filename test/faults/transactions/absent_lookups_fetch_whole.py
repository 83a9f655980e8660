#!/usr/bin/env python3
"""A script looks 1,000 members of 2,000 bytes up in a set of 5.6 MB of another shard, which has none of them, and then reads a third set of 5.2 MB. No fault.

Right: it is served, as by 3913ea9.
Control: the set that is looked into has 8 MB, and so is not fetched whole.
"""
from lib import *

SCRIPT = """local n = 0 for _, m in ipairs(redis.call('smembers', KEYS[1])) do n = n + redis.call('sismember', KEYS[2], m) end
return n + #redis.call('smembers', KEYS[3])"""


def story():
    fleet, client = small_cluster(8, nodes=5, memory_mb=512)
    keys = fleet.key_of_each_shard(8)[:3]
    for key, count in zip(keys, (1000, 4000 if CONTROL else 2800, 2600)):
        members = [f"{key}-{i}-".ljust(2000, "x") for i in range(count)]
        for i in range(0, count, 200):
            need(not isinstance(client.insist("SADD", key, *members[i:i + 200]), Err), "filling failed")
    wrong = [r for r in (client("EVAL_RO", SCRIPT, 3, *keys) for _ in range(5)) if r != 2600]
    expect(not wrong, f"{len(wrong)} of 5 calls gave {wrong[:1]}")
    return "all 5 calls were served"


check(story)
