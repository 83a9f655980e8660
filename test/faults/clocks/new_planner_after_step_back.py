#!/usr/bin/env python3
"""All clocks are corrected back by five minutes. A new machine then joins and becomes the planner. Needs skew.py.

Right: locks lapse on time, and a date by the corrected clocks has yet to come.
Control: no machine joins.
"""
from lib import *
from skew import Clocks


def story():
    fleet = Clocks()
    fleet.spot(range(1, 6))
    fleet.found(1)
    client = fleet.gateway()
    save(client, {"k": "x"})
    fleet.clocks(-300, *fleet.processes, "od6")
    time.sleep(8)
    if not CONTROL:
        fleet.on_demand([6])
    time.sleep(8)
    time.sleep(6)
    need(client.insist("SET", "lock", "a", "NX", "PX", 2000) == "OK", "no lock")
    time.sleep(10)
    left = client("PTTL", "lock")
    now = int(time.time()) - 300
    need(client("SET", "session", "a", "EXAT", now + 120) == "OK", "SET failed")
    expect(115 <= (ttl := client("TTL", "session")) <= 120, f"a key that expires in 120 s has a TTL of {ttl}")
    expect(left == -2, f"10 s into a lock of 2 s it has {left} ms left")
    return "the lock lapsed"


check(story)
