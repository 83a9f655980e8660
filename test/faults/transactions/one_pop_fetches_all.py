#!/usr/bin/env python3
"""A sorted set has scheduled jobs of 300 bytes. Twenty workers each move the first job to a list on another shard, with a script that
declares both keys, while a producer adds jobs. No fault. This runs for 8 s at 14,000 jobs (14 MB), and again at 11,500.

Right: no call fails, and the smaller set is served at least half as fast as the larger.
Control: the keys share a tag.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

MOVE = "local job = redis.call('zpopmin', KEYS[1])[1] redis.call('lpush', KEYS[2], job) return 1"


def story():
    fleet, client = small_cluster(8, memory_mb=1024)
    results = {}
    for size in 14_000, 11_500:
        due = f"due{size}"
        shard = fleet.locate(due)["shard"]
        queue = f"{{{due}}}queue" if CONTROL else next(k for k in map("queue{}".format, range(99)) if fleet.locate(k)["shard"] != shard)
        for first in range(0, size, 500):
            need(client.insist("ZADD", due, *(w for i in range(500) for w in (first + i, os.urandom(154).hex()))) == 500, "ZADD failed")
        time.sleep(2)
        with Load(client.port, [("EVAL", MOVE, 2, due, queue)] * 20, pause=0.5) as workers, \
                Load(client.port, [lambda: ("ZADD", due, int(time.time()), os.urandom(154).hex())], pause=0.025) as producer:
            time.sleep(8)
        results[size] = len(workers.calls) - len(workers.errors()), workers.errors() + producer.errors(), producer.longest()
        say(f"{size} jobs: {results[size][0]} moved, {len(results[size][1])} errors {results[size][1][:1]}, the slowest ZADD took {producer.longest():.2f} s")
    (large, *_), (small, errors, _) = results.values()
    finding = f"of 320 moves offered, {large} were made at 14,000 jobs, and {small} at 11,500 with {len(errors)} errors {errors[:1]}"
    expect(not errors and small >= large / 2, finding)
    return finding


check(story)
