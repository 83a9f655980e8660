#!/usr/bin/env python3
"""Three of six nodes still run the last release (LAST_SPOTKV). All get SIGTERM, GAP (0.3) s apart, and their machines reboot.
The last to get it is an upgraded one, or with LAST=old one of the others.

Right: within 30 s every saved key can be read, with nothing from the operator.
Control: they get SIGUSR1.
"""
import glob

import lib
from lib import *


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    new, old = lib._binary, os.environ.get("LAST_SPOTKV")
    need(old, "the earlier release is not named")
    fleet, lib._binary = Fleet(memory_mb=128), old
    releases = dict(zip(fleet.spot(range(1, 7)), [new, old] * 3))
    fleet.found(8)
    time.sleep(6)
    lib._binary = new
    for name in list(releases)[::2]:
        fleet.send(signal.SIGUSR1, name)
        fleet.processes[name].wait(30)
        fleet.restart(name)
        need(fleet.command("wait", "--machine", name, "--steady", "500ms").returncode == 0, f"{name} did not come back")
    client = fleet.gateway()
    saved = save(client, {f"k{i}": b"%d" % i for i in range(40)})
    time.sleep(6)
    for name in releases if os.environ.get("LAST") == "old" else reversed(releases):
        fleet.send(signal.SIGUSR1 if CONTROL else signal.SIGTERM, name)
        time.sleep(0 if CONTROL else float(os.environ.get("GAP", 0.3)))
    need(within(45, lambda: not fleet.awake()), "nodes outlived their notice")
    for mark in glob.glob("/dev/shm/*/*"):
        os.unlink(mark)
    for name, lib._binary in releases.items():
        fleet.restart(name)
    expect_saved(client, saved, 30, "after all machines came back")
    return "the cluster came back by itself, with every key"


check(story, private=True)
