#!/usr/bin/env python3
"""One bit flips in the middle of a file of a series, and another backup is added.

Right: the new backup is whole, or the command fails.
Control: the damaged file is deleted first.
"""
import glob
from lib import *


def story():
    fleet, client = small_cluster(4)
    save(client, {f"cart:{i}": os.urandom(1000) for i in range(100)})
    place = fleet.path("series")
    need(fleet.command("backup", "--incremental", "--to", place).returncode == 0, "the first backup failed")
    with open(path := max(glob.glob(place + "/*/*/shard-*"), key=os.path.getsize), "r+b") as file:
        content = bytearray(file.read())
        content[len(content) // 2] ^= 1
        file.seek(0)
        file.write(content)
    if CONTROL:
        os.remove(path)
    if fleet.command("backup", "--incremental", "--to", place).returncode != 0:
        return "the second backup failed"
    verified = fleet.spotkv("restore", "--verify-only", "--from", place)
    expect(verified.returncode == 0, f"the second backup exited with 0, and cannot be restored: {verified.stderr[-200:]}")
    return "the second backup is whole"


check(story)
