#!/usr/bin/env python3
"""As shutdown_all.py, but the last of five machines gets its SIGTERM 29 s after the others.

Right: within 30 s of the reboot, with nothing from the operator, every saved key can be read.
Control: it gets its signal 1 s after the others.
"""
import glob

from lib import *


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet, client = small_cluster(2, nodes=5, memory_mb=128)
    names, saved = fleet.awake(), save(client, {f"k{i}": b"%d" % i for i in range(8)})
    fleet.send(signal.SIGTERM, *names[:-1])
    time.sleep(1 if CONTROL else 29)
    fleet.send(signal.SIGTERM, names[-1])
    need(within(45, lambda: not fleet.awake()), "nodes outlived their notice")
    need(all(fleet.processes[name].returncode == 0 for name in names), "a node did not end cleanly")
    for mark in glob.glob("/dev/shm/*/*"):
        os.unlink(mark)
    for name in names:
        fleet.restart(name)
    within(30, fleet.healthy, pause=2)
    trouble = unread(client, saved)
    expect(not trouble, f"30 s after all machines came back, {fleet.health()}, and {trouble}")
    return "the cluster came back by itself, with every key"


check(story, private=True)
