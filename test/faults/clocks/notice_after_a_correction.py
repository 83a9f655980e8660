#!/usr/bin/env python3
"""Five machines start on clocks that are AHEAD (60) s fast, which are then corrected. From then on every clock is right.
DOOMED (5) of them get 40 s of notice from a mock of the metadata service. As many new machines start LATE (8) s after the notice; with LATE=0, before it.
With CRASH=1 (and DOOMED=3 or 4), a machine without a notice is killed 4 s after it.

Right (P5, P6): no write fails, and every saved key can be read after the deadline.
Control: the clocks were right all along.
"""
from aws import Metadata
from lib import *
from skew import Clocks, step

AHEAD, DOOMED, LATE, MB = (int(os.environ.get(k, v)) for k, v in (("AHEAD", 60), ("DOOMED", 5), ("LATE", 8), ("MB", 20)))
CRASH = os.environ.get("CRASH")


def story():
    fleet, cloud = Clocks(), Metadata()
    for i in range(1, 6):
        step(fleet.path(f"n{i}.clock"), 0 if CONTROL else AHEAD)
    fleet.spot(range(1, 6 - DOOMED))
    doomed = fleet.spot(range(6 - DOOMED, 6), *cloud.flags)
    fleet.found(8)
    fleet.seeds = fleet.addresses(fleet.awake())
    fleet.clocks(0, *fleet.processes)
    time.sleep(8)
    client = fleet.gateway()
    keys = fleet.key_of_each_shard(8)
    saved = save(client, {f"s{i}": b"v" for i in range(80)})
    save(client, {f"big{i}": os.urandom(100000) for i in range(MB * 10)})
    if not LATE:
        fleet.spot(range(6, 6 + DOOMED))
        time.sleep(3)
    with Load(client.port, [("SET", k, "x") for k in keys]) as load:
        time.sleep(1)
        began, deadline = time.monotonic(), cloud.announce(40)
        if LATE:
            time.sleep(LATE / 2)
            if CRASH:
                fleet.kill("n1")
            time.sleep(LATE / 2)
            fleet.spot(range(6, 6 + DOOMED))
        while time.time() < deadline - 7:
            time.sleep(6)
            say(round(time.monotonic() - began), fleet.status().get("shards"), len(load.errors()))
        time.sleep(max(deadline - time.time(), 0))
        fleet.kill(*doomed)
        time.sleep(5)
    expect_saved(client, saved, 15, "after the deadline")
    bad = [b - began for b, _, r in load.calls if isinstance(r, Err)]
    if CRASH:
        return f"every saved key can be read, and {len(bad)} writes failed"
    expect(not bad, f"{len(bad)} writes failed, from {min(bad, default=0):.1f} to {max(bad, default=0):.1f} s after the notice: {load.errors()[:1]}")
    expect(load.longest() < 2, f"a write took {load.longest():.1f} s")
    return f"no write failed, the longest took {load.longest():.2f} s"


check(story)
