#!/usr/bin/env python3
"""In a cluster of two cells, both machines of one pool are lost, and two new ones of that pool are started.

There are five pools of two machines, so each cell has one machine of each. This is done for up to five pools, and the
cluster must heal in between. The second new machine starts APART seconds (3) after the first.

Right: every shard is healthy again within 120 s of each replacement.
Control: each new machine starts only once the one before it has been in the cluster for 8 s.
"""
from lib import *

APART = float(os.environ.get("APART", 3))


def story():
    fleet = Fleet(memory_mb=128)
    fleet.spot(range(1, 11), pools=5)
    fleet.found(16, "--cells", 2)

    def cells():
        return {m["name"]: m["cell"] for m in fleet.status().get("machines", [])}
    for i in range(1, 6):
        time.sleep(3)
        fleet.seeds = fleet.addresses([name for name in fleet.awake() if name not in (f"n{i}", f"n{i + 5}")][:1])
        fleet.kill(f"n{i}", f"n{i + 5}")
        new = []
        for old in f"n{i}", f"n{i + 5}":
            new.append(fleet.node(f"new-{old}", *fleet.place[old]))
            if CONTROL:
                need(within(30, lambda: new[-1] in cells()), "a new machine did not join")
            time.sleep(8 if CONTROL else APART)
        need(within(30, lambda: set(new) <= set(cells())), "the new machines did not join")
        say(f"the new machines of {fleet.place[new[0]][0]} joined cells", [cells().get(name) for name in new])
        expect(within(120, fleet.healthy, pause=1), f"120 s after a pool was replaced machine for machine, {fleet.health()}")
    return "the cluster healed after each of five pools was replaced"


check(story)
