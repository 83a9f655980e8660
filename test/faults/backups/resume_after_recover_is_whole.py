#!/usr/bin/env python3
"""A shard loses all its copies. The night's backup is partial. `recover` recreates the shard, and the operator does what the backup
has said: runs it again with --resume.

Right: as docs/backup.md says, a shard that is recovered meanwhile stays left out, so the backup does not pass for whole.
CONTROL=1 brings the machines back in place of the recovery, so the backup is whole."""
from lib import *


def story():
    fleet = Fleet(memory_mb=128)
    fleet.spot(range(11))
    fleet.found(8, "--no-standbys")
    client = fleet.gateway()
    saved = save(client, {f"cart:{i}": b"tea" for i in range(200)})
    backup = "backup", "--to", fleet.path("series"), "--incremental", "--patience", "3s"
    need((done := fleet.command(*backup)).returncode == 0, done.stderr)
    fleet.kill(*(lost := fleet.voters("cart:0")))
    time.sleep(5)
    need("--resume" in (done := fleet.command(*backup)).stderr, done.stderr)
    if CONTROL:
        for name in lost:
            fleet.restart(name)
    else:
        need((done := fleet.command("recover", "--all-silent", "--accept-data-loss", "--fence-command", "true")).returncode == 0, done.stderr)
    need(within(40, fleet.healthy), fleet.health())
    say((done := fleet.command(*backup, "--resume")).stdout, done.stderr)
    if done.returncode:
        return "the backup stays partial"
    fleet.kill(*fleet.processes)
    target, restored = small_cluster(2, nodes=5)
    need((done := target.command("restore", "--from", fleet.path("series"))).returncode == 0, done.stderr)
    expect((keys := restored.insist("DBSIZE")) == len(saved), f"the resumed backup and its restore exit 0, with {keys} of {len(saved)} keys")
    return "the backup is whole"


check(story)
