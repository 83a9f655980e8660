#!/usr/bin/env python3
"""NODES (6) nodes get SIGTERM: the first alone, and the others together 5 s after it has ended. With GAP they get it that many seconds apart.
Their machines reboot, and all but the last come back.

Right: every saved key can be read, since a shutdown of six or more is no power loss, however slow.
Control: all get SIGTERM at once.
"""
import glob

from lib import *


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet, client = small_cluster(6, nodes=int(os.environ.get("NODES", 6)), memory_mb=128)
    names, saved = fleet.awake(), save(client, {f"k{i}": b"%d" % i for i in range(30)})
    for name in names:
        fleet.send(signal.SIGTERM, name)
        if not CONTROL and "GAP" in os.environ:
            time.sleep(float(os.environ["GAP"]))
        elif not CONTROL and name == names[0]:
            need(within(35, lambda: not fleet.running(name)), "the first node did not end")
            time.sleep(5)
    need(within(45, lambda: not fleet.awake()), "nodes outlived their notice")
    need(all(fleet.processes[name].returncode == 0 for name in names), "a node did not end cleanly")
    for mark in glob.glob("/dev/shm/*/*"):
        os.unlink(mark)
    fleet.seeds = fleet.addresses(names)
    for name in names[:-1]:
        fleet.restart(name)
    expect_saved(fleet.gateway(), saved, 75, "after all but one came back")
    return "every key was read"


check(story, private=True)
