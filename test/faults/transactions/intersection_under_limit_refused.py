#!/usr/bin/env python3
"""SINTERCARD and SDIFF of two sets in two shards. The first is a subset of the second, and they have 10 to 11 MB together. No fault.

Right: they are not told that they exceed the limit of 12 MiB.
Control: the sets are half as large.
"""
from lib import *


def story():
    fleet, client = small_cluster(8, nodes=5, memory_mb=512)
    keys, calls, errors = fleet.key_of_each_shard(8)[:2], 0, []
    for length, *counts in (200, 15000, 35000), (2000, 2000, 3500), (8000, 500, 800):
        counts = [n // 2 if CONTROL else n for n in counts]
        for key, count in zip(keys, counts):
            members = [(b"%d-" % i).ljust(length, b"x") for i in range(count)]
            client.insist("DEL", key)
            for i in range(0, count, 250):
                need(not isinstance(client.insist("SADD", key, *members[i:i + 250]), Err), "filling failed")
        for words, wanted in [(("SINTERCARD", 2, *keys), counts[0]), (("SDIFF", *keys), [])] * 2:
            reply, calls = client(*words), calls + 1
            say(f"{words[0]} of {counts} members of {length} bytes: {str(reply):.30}")
            expect(isinstance(reply, Err) or reply == wanted, f"{words[0]} gave {str(reply):.50}")
            errors += [reply] * isinstance(reply, Err)
    expect(not errors, f"{len(errors)} of {calls} calls failed: {errors[:1]}")
    return f"all {calls} calls were served"


check(story)
