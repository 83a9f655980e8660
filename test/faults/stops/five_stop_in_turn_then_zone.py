#!/usr/bin/env python3
"""Five nodes get SIGTERM, GAP (10) seconds apart. No machine reboots.
They start again, but for AWAY (n1,n4), which are one zone. With REBOOT=1 the machines do reboot.

Right: the others serve every key, as they would after a crash.
Control: all get SIGTERM at once.
"""
import glob

from lib import *


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet, client = small_cluster(6, nodes=5, memory_mb=128)
    names, saved = fleet.awake(), save(client, {f"k{i}": b"%d" % i for i in range(30)})
    for name in names:
        fleet.send(signal.SIGTERM, name)
        time.sleep(0 if CONTROL else float(os.environ.get("GAP", 10)))
    need(within(45, lambda: not fleet.awake()), "nodes outlived their notice")
    need(all(fleet.processes[name].returncode == 0 for name in names), "a node did not end cleanly")
    for mark in glob.glob("/dev/shm/*/*") if os.environ.get("REBOOT") else []:
        os.unlink(mark)
    fleet.seeds = fleet.addresses(names)
    for name in set(names) - set(os.environ.get("AWAY", "n1,n4").split(",")):
        fleet.restart(name)
    expect_saved(fleet.gateway(), saved, 70, "after the others came back")
    return "every key was read"


check(story, private=True)
