#!/usr/bin/env python3
"""All but one of N (5) nodes get SIGTERM, and the last one GAP (10) s later. All end by themselves. No machine reboots.
All but the last start again, on their own disks. So one machine is lost, with notice.

Right: the shards serve again, with nothing from the operator.
Control: the last one gets its signal 2 s after the others.
"""
from lib import *


def story():
    fleet, client = small_cluster(8, nodes=int(os.environ.get("N", 5)), memory_mb=64)
    *first, last = fleet.awake()
    fleet.seeds = fleet.addresses(first)
    saved = save(client, {f"k{i}": b"v%d" % i for i in range(80)})
    time.sleep(3)
    fleet.send(signal.SIGTERM, *first)
    time.sleep(2 if CONTROL else int(os.environ.get("GAP", 10)))
    fleet.send(signal.SIGTERM, last)
    need(within(45, lambda: not fleet.awake()), "nodes outlived their notice")
    for name in first:
        fleet.restart(name)
    if within(int(os.environ.get("WAIT", 30)), lambda: not unread(client, saved)):
        return "every saved key is read"
    trouble = unread(client, saved)
    for flags in [], ["--accept-data-loss"], ["--accept-data-loss", "--nothing-else-runs"]:
        if fleet.command("recover", "--all-silent", *flags).returncode == 0:
            break
    expect_saved(client, saved, 20, "after recover")
    raise Wrong(f"with {len(first)} machines back, {trouble}, until recover {' '.join(flags)}")


check(story, private=True)
