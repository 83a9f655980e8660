#!/usr/bin/env python3
"""`restore --existing overwrite` is to undo what a faulty application wrote. That application still runs, and spoils some
keys again after the restore has written them. The operator stops the application, interrupts the restore, and runs it again.

Right: the second run refuses, since keys that the first wrote have been changed (backup.md's table), or it replaces them.
Control: the keys are spoilt just after the interruption, and not just before.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

KEYS = [f"order:{i}" for i in range(1500)]


def story():
    fleet, client = small_cluster(2, nodes=5)
    save(client, {k: b"backup" + os.urandom(4000) for k in KEYS})
    need(fleet.command("backup", "--to", fleet.path("backup")).returncode == 0, "the backup failed")
    save(client, {k: b"spoilt" for k in KEYS})
    words = "--from", fleet.path("backup"), "--existing", "overwrite"

    def holding(start):
        return [k for k, v in zip(KEYS, client.pipeline([("GETRANGE", k, 0, 5) for k in KEYS])) if v == start]

    def until(count):
        need(within(60, lambda: len(holding(b"backup")) > count), "the restore did not get on")

    fleet.start("restore", "restore", "--seed", fleet.seeds, "--rate-mb", 0.4, *words)
    until(300)
    again = {k: b"spoilt" for k in holding(b"backup")[:100]}
    if not CONTROL:
        save(client, again)
    until(700)
    fleet.send(signal.SIGINT, "restore")
    need(fleet.processes["restore"].wait(60) != 0, "the first run ended by itself")
    if CONTROL:
        save(client, again)
    done = fleet.command("restore", *words)
    left = len(holding(b"spoilt"))
    expect(done.returncode != 0 or not left, f"the second run exits with 0, and {left} keys that were changed before it began are still spoilt")
    return f"the second run exits with {done.returncode}: {done.stderr:.140}"


check(story)
