#!/usr/bin/env python3
"""Three of five machines get half a minute of notice from a mock of AWS's metadata service. All clocks then jump a minute ahead for 8 s,
and are mended 20 s before the deadline. At the deadline the three are killed.

Right (P19; notices.md, "no wrong clock makes them act late"): the shards park, so every saved key can be read.
Control: no jump. With REMOVED=1 an Auto Scaling group removes the machines too, so that the time is only the earliest.
"""
from aws import Metadata
from lib import *
from skew import Clocks


def story():
    metadata = Metadata()
    fleet = Clocks()
    fleet.spot([1, 2])
    doomed = fleet.spot([3, 4, 5], *metadata.flags)
    fleet.found(8)
    client = fleet.gateway()
    saved = save(client, {f"cart{i}": b"%d" % i for i in range(40)})
    deadline = metadata.announce(32)
    if os.environ.get("REMOVED"):
        metadata.items["target-lifecycle-state"] = "Terminated"
    time.sleep(3)
    fleet.clocks(0 if CONTROL else 60, *fleet.processes)
    time.sleep(8)
    fleet.clocks(0, *fleet.processes)
    time.sleep(deadline - time.time())
    fleet.kill(*doomed)
    expect_saved(client, saved, 20, "after the deadline")
    return "every saved key can be read"


check(story)
