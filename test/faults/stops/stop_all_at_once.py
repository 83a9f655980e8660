#!/usr/bin/env python3
"""Seven nodes get SIGUSR1 at once, as the manual advises before a reboot of all. The cluster is idle.
All machines reboot, and one does not return. That is tried up to three times.

Right: every node left a stop record, so every shard serves within seconds (P15).
Control: the machines keep /dev/shm, as without a reboot.
"""
import glob
from lib import *


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet, client = small_cluster(8, nodes=7, memory_mb=64)
    names = fleet.awake()
    fleet.seeds = fleet.addresses(names)
    saved = save(client, {f"k{i}": b"x" for i in range(40)})
    for turn in range(3):
        time.sleep(3)
        for name in names:
            open(fleet.path(name + ".log"), "w").close()
        fleet.send(signal.SIGUSR1, *names)
        need(within(30, lambda: not any(map(fleet.running, names))), "nodes did not stop")
        for mark in [] if CONTROL else glob.glob("/dev/shm/*/*"):
            os.remove(mark)
        for name in names[:-1]:
            fleet.restart(name)
        began = time.monotonic()
        time.sleep(4)
        say("no stop record:", [name for name in names[:-1] if "resumed" not in open(fleet.path(name + ".log")).read()])
        if not within(10, lambda: not unread(client, saved)):
            say("down:", fleet.health())
            back = within(70, lambda: not unread(client, saved))
            raise Wrong(f"stop {turn + 1}: shards {'served only' if back else 'are still down'} {time.monotonic() - began:.0f} s after the reboot")
        fleet.restart(names[-1])
        need(within(20, fleet.healthy), "the cluster did not get healthy")
    return "every shard served within seconds, three times"


check(story, private=True)
