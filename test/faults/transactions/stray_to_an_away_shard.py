#!/usr/bin/env python3
"""One of two cells has no majority. Scripts count on a hot key in the other, and write a job under a name that they have not declared.
Those whose job falls in the silent cell fail. Other clients use the hot key, and only healthy shards.

Right: none of those others fails. The control declares the job's key."""
from lib import *


def story():
    fleet = Fleet()
    fleet.spot(range(1, 11), pools=5)
    fleet.found(32, "--cells", 2)
    client = fleet.gateway()
    need(within(30, lambda: format_of(client) >= 6), "the format did not rise")
    ours, keys = set(fleet.voters("hot")), [f"k{i}" for i in range(99)]
    near = next(key for key in keys if set(fleet.voters(key)) & ours and fleet.locate(key)["shard"] != fleet.locate("hot")["shard"])
    fleet.freeze(*[name for name in fleet.awake() if name not in ours][-3:])
    script = "redis.call('INCR', KEYS[1]) return redis.call('INCR', ARGV[1])"

    def add_job():
        job = f"job{random.randrange(1000)}"
        return "EVAL", script, *((2, "hot", job) if CONTROL else (1, "hot")), job
    healthy = [("EVAL", script, 2, "hot", near, near), ("MSET", "hot", 1, near, 1), ("INCR", "hot"), ("MGET", "hot", near)]
    with Load(client.port, healthy * 2, 0.01) as others, Load(client.port, [add_job] * 24, 0.01) as jobs:
        time.sleep(12)
    need(jobs.errors(), "no job failed")
    finding = f"{len(others.errors())} of {len(others.calls)} calls on healthy shards failed, and the longest took {others.longest():.1f} s"
    expect(not others.errors(), f"{finding} ({''.join(others.errors()[:1])})")
    return finding


check(story)
