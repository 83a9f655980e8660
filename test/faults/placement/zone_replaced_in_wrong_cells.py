#!/usr/bin/env python3
"""Three cells each have one machine in each of six pools. One zone's two pools are lost without notice, and 2 s later
six new machines of those same pools start. Cluster after cluster, since the cells are drawn at random.

Right: every shard is healthy again, since the fleet is just as it was.
Control: the new machines start 15 s after the loss.
"""
from lib import *


def story():
    end, clusters = time.monotonic() + 100, 0
    while time.monotonic() < end:
        with Fleet() as fleet:
            clusters += 1
            names = fleet.spot(range(1, 19), pools=6)
            fleet.found(6, "--cells", 3)
            time.sleep(5)
            fleet.kill(*[name for name in names if fleet.place[name][1] == "z0"])
            time.sleep(15 if CONTROL else 2)
            fleet.spot(range(21, 37, 3), pools=6)
            time.sleep(3)
            if not within(90, fleet.healthy, pause=1):
                say(fleet.command("status").stdout)
                raise Wrong(f"in cluster {clusters}, 90 s after every lost machine was replaced, {fleet.health()}")
    return f"all shards healed in each of {clusters} clusters"


check(story)
