#!/usr/bin/env python3
"""Two nodes return on disks from before most splits. One starts to catch up, and then all other machines are lost.

So some shards have a current copy, and the rows of the others are only in the second node's old copies of their parents.
Right: `recover` works the first time, says of no shard that all its data is lost, and every key that the old disks held is back.
Control: no shard splits.
"""
from lib import *


def story():
    fleet = Fleet()
    names = fleet.spot(range(1, 6))
    fleet.found(4, "--split-mb", 0 if CONTROL else 0.1)
    client, survivors = fleet.gateway(), names[:2]
    saved = save(client, {f"key{i}": b"%d" % i for i in range(200)})
    time.sleep(2)
    fleet.seeds = fleet.addresses(names)
    for name in survivors:
        fleet.kill(name)
        take_image(fleet.path(name), fleet.path(name + ".old"))
        fleet.restart(name)
    save(client, {f"ballast{i}": os.urandom(8000) for i in range(300)})
    need(within(90, lambda: fleet.healthy() and (CONTROL or fleet.status()["shards"]["total"] > 32)), f"too few splits: {fleet.health()}")
    fleet.kill(*survivors)
    for name in survivors:
        revert(fleet.path(name), fleet.path(name + ".old"))
    fleet.restart("n1")
    need(within(30, lambda: len(os.listdir(fleet.path("n1/replicas/tables"))) > len(os.listdir(fleet.path("n2/replicas/tables"))), pause=0.01), "n1 fetches nothing")
    time.sleep(0.3)
    fleet.kill(*names[2:])
    fleet.restart("n2")
    time.sleep(8)
    done = fleet.command("recover", "--all-silent", "--accept-data-loss", "--nothing-else-runs")
    expect(done.returncode == 0, f"recover said {done.stderr[-300:]}")
    expect(not (lost := (done.stdout + done.stderr).count("ALL ITS DATA IS LOST")), f"recover made {lost} shards empty, though n2 has their rows")
    fleet.spot(range(6, 9))
    expect(within(70, fleet.healthy), f"after the recovery, {fleet.health()}")
    expect_saved(client, saved, 20, "after the recovery")
    return f"{fleet.health()}, with all {len(saved)} keys of the old disks"


check(story)
