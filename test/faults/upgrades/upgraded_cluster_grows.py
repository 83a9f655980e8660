#!/usr/bin/env python3
"""A cluster of the last release is upgraded, and then given smaller limits for its growth. A second cell takes shards, whose anchors stay in the first.
It is then backed up, restarted, and loses all but one machine of the new cell without notice.

Right: the operator's commands work across the cells, and
every key is there after the restart, after `recover`, and in a cluster that is restored from the backup.
"""
import lib
from lib import *


def run(fleet, *words):
    done = fleet.command(*words)
    expect(done.returncode == 0, f"{words[0]} failed: {done.stdout[-300:]} {done.stderr}")


def story():
    new, old = lib._binary, os.environ.get("LAST_SPOTKV")
    need(old, "LAST_SPOTKV must name the last release")
    lib._binary = old
    fleet = Fleet(memory_mb=128)
    names = fleet.on_demand([0]) + fleet.spot(range(6), pools=6)
    fleet.found(2)
    saved = save(fleet.gateway(), {f"key{i}": os.urandom(1000) for i in range(400)})
    lib._binary = new
    client = fleet.gateway()
    for name in names:
        fleet.kill(name)
        fleet.restart(name)
        need(within(40, fleet.healthy), f"the cell is not healthy after {name}")
    need(within(40, lambda: format_of(client) >= 9), "the upgrade did not end")
    within(30, lambda: fleet.status()["shards"]["anchored"] == 2)  # they come by routine moves, and the story holds without them too

    run(fleet, "growth", "on", "--split-mb", 0.1, "--cell-machines", 6)
    added = fleet.spot(range(6, 12), pools=6)

    def moved():
        status = fleet.status()
        held = sum(m["replicas"] for m in status["machines"] if m["cell"] == 1)
        return len(status["cells"]) == 2 and held >= 5 * status["cells"][1]["shards"]["total"] >= 20 and fleet.healthy()
    expect(within(90, moved), f"the new cell has not taken its shards: {fleet.command('status').stdout}")
    expect_saved(client, saved, 0, "after the handover")
    leaders = {fleet.locate(key).get("leader") for key in list(saved)[:20]}
    expect(leaders <= set(names + added) and leaders & set(added), f"locate names the leaders {leaders}")
    backup = os.path.normpath(fleet.path("../backup"))
    run(fleet, "backup", "--to", backup)

    fleet.kill(*names, *added)
    for name in added + names:
        fleet.restart(name)
    expect_saved(client := fleet.gateway(), saved, 30, "after a restart of everything")
    expect(within(40, fleet.healthy), f"after the restart, {fleet.health()}")

    fleet.kill(*added[1:])
    expect(within(30, lambda: fleet.status().get("stuck", 0) >= 4), f"after the loss, {fleet.health()}")
    run(fleet, "recover", "--all-silent", "--accept-data-loss")
    expect_saved(client, saved, 40, "after the recovery")
    with fleet:
        expect(within(60, fleet.healthy), f"after the recovery, {fleet.health()}")
    target, restored = small_cluster(3)
    run(target, "restore", "--from", backup)
    expect_saved(restored, saved, 10, "after the restore")
    return "all keys were there after a handover, a restart, a recovery and a restore"


check(story)
