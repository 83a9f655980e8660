#!/usr/bin/env python3
"""All clocks jump 20 s (JUMP) ahead for 4 s, as from a bad time source. All are mended but that of n5. 10 s later n3, n4 and n5,
three of five machines, get a spot notice of 30 s from a mock of the metadata service. They go at its deadline. Needs skew.py.

Right (journal/release-0.7/notices.md): one wrong clock hides no notice. The shards park, and saved keys stay readable.
Control: n5's clock jumps alone, so the clocks are the same from the mending on. With UNMENDED=1 all clocks stay ahead, which the cell knows.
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
    with Load(client.port, [("GET", "k")]):
        fleet.clocks(int(os.environ.get("JUMP", 20)), *(["n5"] if CONTROL else fleet.processes))
        time.sleep(4)
        if not os.environ.get("UNMENDED"):
            fleet.clocks(0, *set(fleet.processes) - {"n5"})
        time.sleep(10)
    deadline = cloud.announce(31)
    time.sleep(deadline - 1 - time.time())
    say("1 s before the deadline:", fleet.status()["shards"])
    time.sleep(max(deadline - time.time(), 0))
    fleet.kill(*doomed)
    expect_saved(client, saved, 15, "after the deadline")
    return "every saved key can be read"


check(story)
