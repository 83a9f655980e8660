#!/usr/bin/env python3
"""Five machines share one core and SHARDS (8000) shards. Four get 30 s of notice, and no other machine comes.

Right: every shard has parked on the fifth by the deadline, and every saved key is read.
Control: there are 100 shards.
"""
from lib import *

SHARDS = 100 if CONTROL else int(os.environ.get("SHARDS", 8000))


def story():
    fleet, client = small_cluster(SHARDS, nodes=5)
    saved = save(client, {f"k{i}": b"v%d" % i for i in range(200)})
    *going, staying = fleet.awake()
    core = random.choice(sorted(os.sched_getaffinity(0)))
    for name in fleet.awake():
        system("taskset", "--all-tasks", "--pid", "--cpu-list", str(core), str(fleet.processes[name].pid))
    fleet.send(signal.SIGTERM, *going)
    time.sleep(30)
    fleet.kill(*going)
    fleet.seeds = fleet.addresses([staying])
    expect(within(30, lambda: fleet.status().get("shards", {}).get("parked") == SHARDS, pause=2), f"30 s after the wave, {fleet.health()}")
    expect_saved(client, saved, 10, "after the wave")
    return f"all {SHARDS} shards have parked, and every key is read"


check(story)
