#!/usr/bin/env python3
"""A cell of five has had one machine replaced in the ordinary way: a new one joined, and an old one got SIGTERM.
Later all five get SIGTERM at once, and BACK (3) of them start again, with no reboot.

Right: every saved key can be read, as in a cell of five that never had a replacement.
Control: no machine was replaced.
"""
from lib import *


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet, client = small_cluster(6, nodes=5, memory_mb=128)
    if not CONTROL:
        fleet.node("n6", *fleet.place["n5"])
        time.sleep(3)
        fleet.send(signal.SIGTERM, "n5")
        need(within(40, lambda: not fleet.running("n5")), "the replaced node did not end")
        need(within(40, fleet.healthy), "the cell did not heal")
    time.sleep(float(os.environ.get("LATER", 20)))
    names, saved = fleet.awake(), save(client, {f"k{i}": b"%d" % i for i in range(30)})
    fleet.send(signal.SIGTERM, *names)
    need(within(45, lambda: not fleet.awake()), "nodes outlived their notice")
    need(all(fleet.processes[name].returncode == 0 for name in names), "a node did not end cleanly")
    fleet.seeds = fleet.addresses(names)
    for name in names[:int(os.environ.get("BACK", 3))]:
        fleet.restart(name)
    expect_saved(fleet.gateway(), saved, 50, "after most came back")
    return "every key was read"


check(story, private=True)
