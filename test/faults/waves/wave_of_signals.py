#!/usr/bin/env python3
"""Four of a cell's five machines get SIGTERM, and the fifth 4.5 s later. Replacements start as the first four go.
No machine returns.

Right: every saved key is read, if need be after `recover --accept-data-loss`.
"""
from lib import *


def story():
    fleet, client = small_cluster(4, nodes=5, memory_mb=64)
    saved = save(client, {f"k{i}": b"v%d" % i for i in range(40)})
    first, last = ["n1", "n2", "n3", "n4"], ["n5"]
    fleet.seeds = fleet.addresses(last)
    fleet.send(signal.SIGTERM, *first)
    time.sleep(4.5)
    fleet.send(signal.SIGTERM, *last)
    need(within(35, lambda: not any(map(fleet.running, first)), 0.05), "nodes outlived their notice")
    fleet.spot(range(6, 11))
    need(within(15, lambda: not any(map(fleet.running, last))), "nodes outlived their notice")
    if within(5, lambda: not unread(fleet.gateway(), saved)):
        return "every saved key is read, with no operator"
    done = fleet.command("recover", "--all-silent", "--accept-data-loss")
    say(done.stdout, done.stderr)
    need(done.returncode == 0, "recover failed")
    expect_saved(fleet.gateway(), saved, 30, "after recover")
    return "every saved key is read after recover"


check(story)
