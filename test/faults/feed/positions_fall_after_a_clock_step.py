#!/usr/bin/env python3
"""The nodes' wall clocks are an hour ahead for 15 s, and are set right. Later the feed is moved to another place, as the manual says.
A consumer stores its last position, and skips the lines up to it, as the manual advises.

Right: it takes the order that is placed after the move. CONTROL=1 leaves the clocks alone.
"""
import skew
from feeds import *


def story():
    fleet = skew.Clocks()
    nodes = fleet.spot(range(1, 6))
    fleet.found(2)
    client, first, second = fleet.gateway(), Feed(fleet, "first"), Feed(fleet, "second")
    first.ship()
    first.await_base()
    fleet.clocks(0 if CONTROL else 3600, *nodes)
    time.sleep(15)
    fleet.clocks(0, *nodes)
    time.sleep(15)
    lines = lambda feed: [json.loads(line) for line in feed.changes("--since", "start", "--until", "now").stdout.splitlines()]
    save(client, {"order:1": b"paid"})
    stored = lines(first)[-1]["position"]
    fleet.kill("shipper")
    need((done := fleet.command("backup", "--unfollow")).returncode == 0, done.stderr)
    second.ship()
    second.await_base()
    save(client, {"order:2": b"paid"})
    need(later := [line["position"] for line in lines(second) if line["key"] == "order:2"], "the new feed lacks the order")
    expect(later[0] > stored, f"the consumer has stored {stored}, and skips the later order at {later[0]}")
    return "positions rise"


check(story)
