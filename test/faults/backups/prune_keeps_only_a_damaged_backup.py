#!/usr/bin/env python3
"""A series has two backups. One shard's file of the newer is lost from the place. Then the nightly `prune --keep 1` runs.

Right: --keep counts "the newest whole backups", and prune "leaves kept backups whole". So if it exits with 0, some backup can still be restored.
CONTROL=1 loses no file.
"""
import glob
from lib import *


def story():
    fleet, client = small_cluster(4, nodes=5, memory_mb=128)
    series = fleet.path("series")
    for night in 1, 2:
        save(client, {f"order:{i}": f"night {night}" for i in range(100)})
        need((done := fleet.command("backup", "--incremental", "--to", series)).returncode == 0, done.stderr)
    if not CONTROL:
        os.remove(glob.glob(series + "/000002/*/shard-*.zst")[0])

    def sound():
        return [n for n in ("000001", "000002") if fleet.spotkv("restore", "--verify-only", "--from", f"{series}/{n}").returncode == 0]
    need("000001" in sound(), "the first backup is not sound")
    say((done := fleet.spotkv("prune", "--in", series, "--keep", 1)).stdout, done.stderr)
    expect(left := sound(), f"prune exited with {done.returncode}, and deleted the only backup that could be restored")
    return f"{left} can be restored"


check(story)
