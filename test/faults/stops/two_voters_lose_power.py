#!/usr/bin/env python3
"""All spot machines go with notice, and each shard parks on two on-demand machines. Both lose power, and return. Then new machines come.

Right: no key is served, since two reverted disks see just the same (two_old_anchors.py). After `recover` every key is.
"""
import glob
from lib import *

STAYING, SHARDS = 2, 12


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet = Fleet("--term-notice", "10s", memory_mb=128)
    staying = [fleet.node(f"od{i}", f"od{i}", f"z{i}", "--on-demand") for i in range(STAYING)]
    spot = fleet.spot(range(1, 7))
    fleet.found(SHARDS)
    client = fleet.gateway()
    saved = save(client, {f"cart:{i}": b"x" for i in range(60)})
    fleet.send(signal.SIGTERM, *spot)
    need(within(25, lambda: fleet.awake() == staying), "the spot nodes did not stop")
    need(within(15, lambda: fleet.status().get("shards", {}).get("parked") == SHARDS), "the shards did not park")
    time.sleep(3)
    fleet.kill(*staying)
    need(within(20, lambda: not fleet.awake()), "the nodes did not stop")
    for mark in glob.glob("/dev/shm/*/*"):
        os.remove(mark)
    for name in staying:
        fleet.restart(name)
    time.sleep(3)
    fleet.spot(range(7, 13))
    expect(not within(20, lambda: len(unread(client, dict(list(saved.items())[:1]))) == 0), "two doubtful voters have elected")
    done = fleet.command("recover", "--all-silent", "--accept-data-loss", "--nothing-else-runs")
    expect(done.returncode == 0, f"recover said {done.stderr[-300:]}")
    expect_saved(client, saved, 40, "after `recover`")
    return "the shards wait for `recover`, which brings back every key"


check(story, private=True)
