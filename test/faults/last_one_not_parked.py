#!/usr/bin/env python3
"""Four of a cell's five machines get 30 s of notice, and 24 s later the last one. Replacements start just after the
first four are taken, while the last one has over 20 s left. No machine that is taken returns.

Right: the shards park on the last one (P19), and move to the replacements. No write goes missing (P6).
Control: the last one gets its notice once the first four have gone.
"""
from lib import *


def story():
    fleet, client = small_cluster(4, nodes=5, memory_mb=64)
    saved = save(client, {f"k{i}": b"v%d" % i for i in range(40)})
    first, last = ["n1", "n2", "n3", "n4"], ["n5"]
    fleet.seeds = fleet.addresses(last)
    fleet.send(signal.SIGTERM, *first)
    time.sleep(24)
    if not CONTROL:
        fleet.send(signal.SIGTERM, *last)
    need(within(15, lambda: not any(map(fleet.running, first)), 0.05), "nodes outlived their notice")
    if CONTROL:
        fleet.send(signal.SIGTERM, *last)
    new = fleet.spot(range(6, 11))
    time.sleep(8)
    say("8 s after the replacements started:", fleet.health(), "; running:", *fleet.awake())
    need(within(35, lambda: not any(map(fleet.running, last))), "nodes outlived their notice")
    client = fleet.gateway()
    if within(20, lambda: not unread(client, saved)):
        return "every saved key is read"
    say(fleet.command("recover", "--all-silent", "--dry-run").stdout)
    raise Wrong(f"20 s after the last one has gone, {unread(client, saved)}")


check(story)
