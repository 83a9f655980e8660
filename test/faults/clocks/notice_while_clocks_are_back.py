#!/usr/bin/env python3
"""All clocks go back by a minute, as from a bad time source, which the cell notices. 8 s later three of five machines get a spot notice
of 30 s from a mock of the metadata service, dated by the true time. They go at its deadline.

Right (P19; notices.md, "no wrong clock makes them act late"): the shards park, and saved keys stay readable.
Control: the clocks go back 3 s after the notice instead.
"""
from aws import Metadata
from lib import *
from skew import Clocks


def story():
    fleet, cloud = Clocks(), Metadata()
    fleet.spot([1, 2])
    doomed = fleet.spot([3, 4, 5], *cloud.flags)
    fleet.found(8)
    client = fleet.gateway()
    saved = save(client, {f"key{i}": b"v" for i in range(40)})
    if not CONTROL:
        fleet.clocks(-60, *fleet.processes)
        time.sleep(8)
    deadline = cloud.announce(31)
    time.sleep(3)
    fleet.clocks(-60, *fleet.processes)
    time.sleep(deadline - 1 - time.time())
    status = fleet.status()
    say("1 s before the deadline:", status["shards"])
    time.sleep(max(deadline - time.time(), 0))
    fleet.kill(*doomed)
    expect_saved(client, saved, 15, "after the deadline")
    return "every saved key can be read"


check(story)
