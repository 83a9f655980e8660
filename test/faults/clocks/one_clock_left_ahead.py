#!/usr/bin/env python3
"""All clocks jump an hour ahead for 4 s, as from a bad time source. All are mended but one. The story goes on 10 s later. Needs skew.py.

  gateway  the gateway's clock is left ahead. Right (docs/guarantees.md): locks of 2 s lapse, since no node's clock is wrong.
  node     the leader's is. Right (docs/guarantees.md): no key expires over 50 ms before its PXAT.
  planner  the planner's is. Right (docs/guarantees.md): keys with half an hour left stay.

Control: that one clock jumps alone, so the clocks are the same from the mending on. CASES picks some.
"""
from lib import *
from skew import Clocks


def prepare(who, shards=1):
    fleet = Clocks()
    fleet.spot(range(1, 6))
    fleet.found(shards)
    client = fleet.gateway()
    keys = [f"session{i}" for i in range(100)]
    for key in keys:
        need(client.insist("SET", key, "v", "EX", 1800) == "OK", "SET failed")
    one = who(fleet)
    with Load(client.port, [("GET", "k")]):
        fleet.clocks(3600, *([one] if CONTROL else fleet.processes))
        time.sleep(4)
        fleet.clocks(0, *set(fleet.processes) - {one})
        time.sleep(10)
    return fleet, client, keys, one


def gateway():
    fleet, client, _, _ = prepare(lambda _: "gateway")
    with fleet:
        need(client.insist("SET", "lock", "a", "NX", "PX", 2000) == "OK", "no lock")
        time.sleep(6)
        left = client("PTTL", "lock")
        expect(left == -2, f"6 s into a lock of 2 s it has {left} ms left")
        return "the lock lapsed"


def node():
    fleet, client, _, _ = prepare(lambda f: f.voters("k")[0])
    with fleet:
        early = []
        for _ in range(5):
            at = int(time.time() * 1000) + 2000
            need(client.insist("SET", "k", "v", "PXAT", at) == "OK", "SET failed")
            within(5, lambda: client("GET", "k") is None, 0.01)
            early.append(at - int(time.time() * 1000))
        expect(max(early) < 60, f"keys expired early by {early} ms")
        return f"early by {early} ms"


def latest_planner(fleet):
    """The node that began to plan last."""
    return max((line, n) for n in fleet.address for line in open(fleet.path(n + ".log")) if "planning for the cell" in line)[1]


def planner():
    fleet, client, keys, one = prepare(latest_planner, 10)
    with fleet:
        time.sleep(3)
        gone = sum(client.insist("GET", key) is None for key in keys)
        fleet.clocks(0, one)
        time.sleep(7)
        after = sum(client.insist("GET", key) is None for key in keys)
        expect(not gone and not after, f"{gone} of {len(keys)} keys with 29 minutes left are gone, and {after} once the last clock is mended too")
        return "every key is there"


check(lambda: every_case({n: globals()[n] for n in os.environ.get("CASES", "gateway,node,planner").split(",")}))
