#!/usr/bin/env python3
"""A shard loses every copy, and `recover` recreates it. The scheduled backup runs before anybody restores. Then the next wave takes three of
that shard's new voters, and `recover` rebuilds it from a survivor. The operator now restores the series with the flags of the first plan.

Right: docs/backup.md says of --hashes that "it refuses a backup from after that recovery". So it does not exit with 0 without the lost keys.
CONTROL=1 leaves out the second wave.
"""
import re
from lib import *


def story():
    fleet = Fleet(memory_mb=128)
    fleet.spot(range(12))
    fleet.found(1, "--no-standbys")
    client, series = fleet.gateway(), fleet.path("series")
    keys = list(save(client, {f"order:{i}": "paid" for i in range(600)}))
    need((done := fleet.command("backup", "--incremental", "--to", series)).returncode == 0, done.stderr)

    def wave(machines, replacements):
        fleet.kill(*fleet.voters(keys[0])[:machines])
        fleet.seeds = fleet.addresses(fleet.awake())
        fleet.spot(replacements)
        time.sleep(6)
        need((done := fleet.command("recover", "--all-silent", "--accept-data-loss")).returncode == 0, done.stderr)
        need(within(60, fleet.healthy), fleet.health())
        return done.stdout
    need(advice := re.search(r"--existing keep.*", wave(5, range(20, 23))), "no shard lost all its copies")
    need((done := fleet.command("backup", "--incremental", "--to", series)).returncode == 0 or "partial" in done.stderr, done.stderr)
    if not CONTROL:
        wave(3, range(23, 26))

    done = fleet.command("restore", "--from", series, *advice[0].split())
    say(done.stdout, done.stderr)
    if done.returncode:
        return "the restore was refused"
    missing = fleet.gateway().pipeline([("EXISTS", key) for key in keys]).count(0)
    expect(not missing, f"the restore exited with 0, and {missing} of {len(keys)} keys are missing, though the series has them")
    return "every key is back"


check(story)
