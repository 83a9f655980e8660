#!/usr/bin/env python3
"""Three of five machines get half a minute of notice from a mock of AWS's metadata service, and are then killed.
The clock of one is BEHIND (6) seconds slow, or fast if that is negative.

Right: the shards park, so every saved key can be read after the deadline.
Control: all clocks are right.
"""
from aws import Metadata
from lib import *
from skew import Clocks

BEHIND = 0 if CONTROL else int(os.environ.get("BEHIND", 6))


def story():
    metadata = Metadata()
    fleet = Clocks()
    fleet.clocks(-BEHIND, "n5")
    fleet.spot([1, 2])
    doomed = fleet.spot([3, 4, 5], *metadata.flags)
    fleet.found(8)
    client = fleet.gateway()
    saved = save(client, {f"cart{i}": b"%d" % i for i in range(40)})
    deadline = metadata.announce(32)
    time.sleep(deadline - time.time())
    fleet.kill(*doomed)
    expect_saved(client, saved, 20, "after the deadline")
    return "every saved key can be read"


check(story)
