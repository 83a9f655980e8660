#!/usr/bin/env python3
"""A shard loses three voters. The copy that `recover` chooses gets a bad block just after it has been read through.

Right: a second `recover` does not exit with 0 while the shard is down. Once the operator has done what it says, the shard heals with every key.
Control: no block goes bad.
"""
import glob
import re
from lib import *


def story():
    fleet, client = small_cluster(1, nodes=5, memory_mb=64)
    saved = save(client, {f"k{i}": os.urandom(20000) for i in range(400)})
    time.sleep(3)
    fleet.kill(*fleet.awake()[2:])
    time.sleep(3)
    plan = fleet.command("recover", "--all-silent", "--dry-run")
    need(chosen := re.search(r"Rebuild shard 0 from (\w+)", plan.stdout), f"no plan: {plan.stdout} {plan.stderr}")
    path = max(glob.glob(fleet.path(chosen[1]) + "/replicas/tables/*"), key=os.path.getsize)
    harm = "true" if CONTROL else f"printf spoilt | dd of={path} bs=1 seek={os.path.getsize(path) // 2} conv=notrunc"
    need((done := fleet.command("recover", "--all-silent", "--accept-data-loss", "--fence-command", harm)).returncode == 0, done.stderr)
    fleet.spot(range(6, 10))
    if not within(20, fleet.healthy):
        done = fleet.command("recover", "--all-silent", "--accept-data-loss")
        expect(done.returncode and chosen[1] in done.stderr, f"the shard is down, and recover says: {done.stdout} {done.stderr}")
        fleet.kill(chosen[1])
        fleet.seeds = fleet.addresses(fleet.awake())
        time.sleep(5)
        expect((done := fleet.command("recover", "--all-silent", "--accept-data-loss")).returncode == 0, done.stderr)
        say(done.stdout)
    expect_saved(client, saved, 30, "after the recovery")
    expect(within(40, fleet.healthy), f"the shard does not heal: {fleet.health()}")
    return "the shard is healthy, with every saved key"


check(story)
