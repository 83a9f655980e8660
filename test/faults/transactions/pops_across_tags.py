#!/usr/bin/env python3
"""A worker takes 150 jobs of 1 KB from a queue into a list of its own, with one MULTI of LMOVEs, or one script that declares both keys.
The keys are on two shards. No fault. The queue has 10,000 jobs, and then 15,000. Also: ZRANDMEMBER of 200 in such a script.

Right: all succeed at both sizes. They touch 150 KB, where the limit is 12 MiB.
Control: the keys share a tag.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

TAKE = "for i = 1, 150 do redis.call('lmove', KEYS[1], KEYS[2], 'left', 'right') end return 1"


def story():
    fleet, client = small_cluster(8, memory_mb=512)
    shards = {fleet.locate("queue")["shard"]}
    own = "{queue}own" if CONTROL else next(k for k in map("own{}".format, range(99)) if fleet.locate(k)["shard"] not in shards)
    wrong, made = [], 0
    for size in 10_000, 15_000:
        while client("LLEN", "queue") < size:
            need(isinstance(client.insist("RPUSH", "queue", *(os.urandom(500).hex() for _ in range(250))), int), "RPUSH failed")
            need(client.insist("ZADD", "{queue}due", *(w for i in range(250) for w in (made + i, os.urandom(200).hex()))) == 250, "ZADD failed")
            made += 250
        for name, commands in (("MULTI", [("MULTI",), *[("LMOVE", "queue", own, "LEFT", "RIGHT")] * 150, ("EXEC",)]), ("script", [("EVAL", TAKE, 2, "queue", own)]),
                               ("ZRANDMEMBER", [("EVAL", "return #redis.call('zrandmember', KEYS[1], 200)", 2, "{queue}due", own)])):
            replies = [client.pipeline(commands)[-1] for _ in range(3)]
            say(size, name, f"{replies[-1]!r:.130}")
            if all(isinstance(r, Err) for r in replies):
                wrong.append(f"{name} at {size} jobs: {replies[-1]}")
    expect(not wrong, "; ".join(wrong))
    return "all succeeded at both sizes"


check(story)
