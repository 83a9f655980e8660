#!/usr/bin/env python3
"""The three disks that hold a confirmed write drop it at a power loss, although they had synced it.

Two of five voters are frozen, and the other three confirm a write. Then the power fails everywhere, and those three
come back as they were a moment before the write.

Right: no read gives the older value. Reads may fail.
Control: one of the three keeps the write.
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
    voters = fleet.voters("cart")
    lying = voters[1 if CONTROL else 0:3]
    fleet.seeds = fleet.addresses(voters)
    fleet.freeze(*voters)
    for name in lying:
        take_image(fleet.path(name), fleet.path(name + "-image"))
    fleet.wake(*voters[:3])
    save(client, {"cart": b"new"})

    fleet.kill(*fleet.processes)
    for mark in glob.glob("/dev/shm/*/*"):
        os.unlink(mark)
    for name in lying:
        revert(fleet.path(name), fleet.path(name + "-image"))
    for name in voters:
        fleet.restart(name)
    client = fleet.gateway()
    expect(not within(15, lambda: client("GET", "cart") == b"old", pause=1), f"cart was confirmed as new, and reads as old; {fleet.health()}")
    return f"no read was stale, and {fleet.health()}"


check(story, private=True)
