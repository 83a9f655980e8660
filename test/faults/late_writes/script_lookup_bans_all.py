#!/usr/bin/env python3
"""Three of nine nodes are killed, so some shards wait. A pipeline has an EVALSHA of a script that the gateway must look up
on such a shard, and then a SET of another tag, on a shard that serves.

Right: the EVALSHA may fail, but the SET goes ahead.
Control: the command that fails is a SET on a shard that waits.
"""
import hashlib
import sys

sys.dont_write_bytecode = True
from lib import *


def story():
    fleet, client = small_cluster(32, nodes=9)
    lost = set(fleet.voters("lost")[:3])
    good = [key for key in map("cart:{}".format, range(40)) if len(lost & set(fleet.voters(key))) <= 1]
    need(len(good) > 1, "no other shard")
    scripts = [client.insist("SCRIPT", "LOAD", f"return redis.call('incrby', KEYS[1], {i})") for i in range(200)]
    client = fleet.gateway()
    fleet.kill(*lost)
    save(client, {good[0]: 1, good[1]: 1})
    for sha in scripts:
        first, second = client.pipeline([("SET", "lost", 1) if CONTROL else ("EVALSHA", sha, 1, good[0]), ("SET", good[1], 2)])
        if isinstance(first, Err):
            expect(second == "OK", f"after {first!r}, the SET of another tag got {second!r}")
            return f"after {first!r}, the SET of another tag was served"
    raise NoVerdict("no script is kept on a shard that waits")


check(story)
