#!/usr/bin/env python3
"""All clocks jump an hour ahead for 4 s. All are mended but one, which is not the planner's. Two other machines of the five were killed meanwhile.
Two of the three clocks that run are right. Needs skew.py.

Right (docs/guarantees.md): no minority of clocks expires a key early, so keys with half an hour left stay.
Control: no machine is killed.
"""
from lib import *
from skew import Clocks


def story():
    fleet = Clocks()
    names = fleet.spot(range(1, 6))
    fleet.found(8)
    client = fleet.gateway()
    keys = [f"session{i}" for i in range(100)]
    for key in keys:
        need(client.insist("SET", key, "v", "EX", 1800) == "OK", "SET failed")
    planner = max((line, n) for n in names for line in open(fleet.path(n + ".log")) if "planning for the cell" in line)[1]
    ahead, *down = [n for n in names if n != planner][:3]
    with Load(client.port, [("GET", "k")]):
        fleet.clocks(3600, *fleet.processes)
        time.sleep(4)
        if not CONTROL:
            fleet.kill(*down)
        fleet.clocks(0, *set(fleet.processes) - {ahead})
        time.sleep(15)
    time.sleep(3)
    gone = sum(client.insist("GET", key) is None for key in keys)
    expect(not gone, f"{gone} of {len(keys)} keys with 29 minutes left are gone")
    return "every key is there"


check(story)
