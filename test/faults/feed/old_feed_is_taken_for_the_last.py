#!/usr/bin/env python3
"""A cut-over has ended a feed, and is called off. The cluster takes an order, gets a new feed, and is cut over again.
The operator then runs `backup --cut-over` with the place of the first feed.

Right: that fails, since the first feed lacks the order. CONTROL=1 names the second feed, and must succeed.
"""
from feeds import *


def story():
    fleet, client = small_cluster(2, nodes=5)
    first, second = Feed(fleet, "first"), Feed(fleet, "second")
    for feed in first, second:
        feed.ship()
        feed.await_base()
        need((done := fleet.command("backup", "--to", feed.place, "--cut-over")).returncode == 0, done.stderr)
        if feed is first:
            need(within(20, lambda: not fleet.running("shipper")), "the shipper does not end")
            need((done := fleet.command("import", "--abandon", "--accept-data-loss")).returncode == 0, done.stderr)
            save(client, {"order:1": b"paid"})
    done = fleet.command("backup", "--to", (second if CONTROL else first).place, "--cut-over")
    expect(done.returncode == (0 if CONTROL else 1), f"it exits with {done.returncode}: {done.stdout} {done.stderr}")
    return f"it says: {done.stdout} {done.stderr}"


check(story)
