#!/usr/bin/env python3
"""Carts are overwritten flat out on disks of 300 MB, while two nodes are stopped in order, and another is killed and started.
Each pair has its turn. Then each pair is paused, so that all must serve.

Right: every key is right, no disk fills wholly, and every shard is healthy again.
"""
import lib
from carts import *

lib.TIME_LIMIT = 400


def story():
    fleet = Fleet("--link-mbit", 10000, memory_mb=128)
    for i in range(6):
        os.mkdir(fleet.path(f"n{i}"))
        mount("-t", "tmpfs", "-o", "size=300m", "tmpfs", fleet.path(f"n{i}"))
    names = fleet.spot(range(6))
    fleet.found(12)
    carts, least = Carts(fleet.gateway(), 12_000), []
    carts.value = lambda key, version: version and random.Random(f"{key}/{version}").randbytes(8000)
    carts.write(carts.keys)

    def churn(seconds):
        errors = []
        for _ in range(seconds):
            errors += carts.churn(1)
            least.append(min(shutil.disk_usage(fleet.path(name)).free >> 20 for name in names))
        say(f"{carts.serial * 0.8:.0f} MB written, {len(errors)} errors {errors[:1]}, {min(least[-seconds:])} MiB free at least, {fleet.health()}")

    for away in names[:2], names[2:4], names[4:]:
        expect(within(60, fleet.healthy), fleet.health())
        fleet.send(signal.SIGUSR1, *away)
        for name in away:
            fleet.processes[name].wait(30)
        churn(10)
        fleet.kill(other := random.choice(fleet.awake()))
        fleet.restart(other)
        churn(10)
        for name in away:
            fleet.restart(name)
        churn(3)
        carts.check(f"after {away} were away")
    expect(within(60, fleet.healthy), fleet.health())
    for paused in names[:2], names[2:4], names[4:]:
        fleet.freeze(*paused)
        carts.check(f"without {paused}")
        fleet.wake(*paused)
    expect(min(least) > 0 and not fleet.ended(), f"a disk had {min(least)} MiB free, and {fleet.ended()} ended")
    return f"every key was right, and no disk had under {min(least)} MiB free"


check(story, private=True)
