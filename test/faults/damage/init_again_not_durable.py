#!/usr/bin/env python3
"""Two identical `init` commands run a second apart, while the founders other than the seed are slow (paused).

As soon as the second has exited with 0, every node is killed and started again.

Right: the second command waits as the first does, or the cluster serves after the restart.
Control: the founders are woken, and the nodes are killed only once the first command has exited with 0.
"""
from lib import *


def story():
    fleet = Fleet(memory_mb=128)
    seed, *others = fleet.spot(range(1, 6))
    words = "init", "--seed", fleet.seeds, "--shards", 16, "--machines", 5
    time.sleep(1.5)
    fleet.freeze(*others)
    fleet.start("init", *words)
    time.sleep(1.2)
    if fleet.spotkv(*words, seconds=5).returncode != 0:
        return "the second command waits too"
    if CONTROL:
        fleet.wake(*others)
        need(fleet.processes["init"].wait(90) == 0, "the first command failed")
    fleet.kill(seed, *others)
    for name in seed, *others:
        fleet.restart(name)
    expect(within(100, fleet.healthy, pause=1), f"init exited with 0, and 100 s after a restart of every node {fleet.health()}")
    return "the cluster outlived the restart"


check(story)
