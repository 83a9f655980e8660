#!/usr/bin/env python3
"""A cell loses every machine, the seed of its nodes among them, and is recovered. All but that seed are switched on again.

There are two cells, and no link is cut. The returning machines hear of their fence from the other cell.

Right: each sets its data aside and joins as a new node.
Control: the seed is switched on again too.
"""
from lib import *


def story():
    fleet = Fleet(memory_mb=128)
    seed, *_ = fleet.spot(range(1, 13), pools=6)
    fleet.found(8, "--cells", 2)
    first_seed, cell_of = fleet.seeds, {m["name"]: m["cell"] for m in fleet.status()["machines"]}
    lost = [name for name in cell_of if cell_of[name] == cell_of[seed]]
    time.sleep(6)
    fleet.kill(*lost)
    time.sleep(14)
    fleet.seeds = fleet.addresses(fleet.awake())
    fleet.spot(range(13, 19), pools=6)
    time.sleep(7)
    done = fleet.command("recover", "--all-silent", "--accept-data-loss")
    need(done.returncode == 0, f"recover failed: {done.stderr}")
    time.sleep(10)

    back, members, fleet.seeds = [name for name in lost if CONTROL or name != seed], fleet.seeds, first_seed
    for name in back:
        fleet.restart(name)
    need(within(20, lambda: all("set the data aside" in open(fleet.path(name + ".log")).read() for name in back)), "they did not hear of their fence")

    def outside():
        return set(back) - {m["name"] for m in fleet.status(seeds=members).get("machines", []) if not m.get("silent")}
    expect(within(60, lambda: not outside(), pause=1), f"60 s after they set their data aside, {len(outside())} of {len(back)} fenced machines have not joined")
    return "every fenced machine joined as a new node"


check(story)
