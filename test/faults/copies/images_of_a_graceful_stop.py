#!/usr/bin/env python3
"""As old_disks_long_absence.py, but the two images are taken while their nodes are stopped with SIGUSR1.

Four of five voters are stopped so. The two start again, and a write is confirmed. Then the power fails everywhere.
The four start again, those two from their images. The only voter that has the write stays away.

Right: for 75 s no read gives the older value. Reads may fail.
Control: the images are of running nodes.
"""
import glob

from lib import *


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet = Fleet()
    fleet.spot(range(1, 6))
    fleet.found(1)
    client = fleet.gateway()
    save(client, {"cart": b"old"})
    time.sleep(2)
    _, *others = fleet.voters("cart")
    imaged, rest = others[:2], others[2:]
    fleet.seeds = fleet.addresses(fleet.awake())
    for stopped in [rest] if CONTROL else [rest, imaged]:
        fleet.send(signal.SIGUSR1, *stopped)
        need(within(30, lambda: not any(map(fleet.running, stopped))), "nodes did not stop")
    for name in imaged:
        if CONTROL:
            fleet.freeze(name)
        take_image(fleet.path(name), fleet.path(name + "-image"))
        fleet.wake(name) if CONTROL else fleet.restart(name)
    save(client, {"cart": b"new"})

    fleet.kill(*fleet.processes)
    for mark in glob.glob("/dev/shm/*/*"):
        os.unlink(mark)
    for name in imaged:
        revert(fleet.path(name), fleet.path(name + "-image"))
    for name in others:
        fleet.restart(name)
    began, client = time.monotonic(), fleet.gateway()
    stale = within(75, lambda: client("GET", "cart") == b"old", pause=1)
    expect(not stale, f"cart was confirmed as new, and read as old {time.monotonic() - began:.0f} s after the restart")
    return f"no read was stale, and {fleet.health()}"


check(story, private=True)
