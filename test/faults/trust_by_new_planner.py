#!/usr/bin/env python3
"""All clocks are corrected back by five minutes. A new machine then joins and becomes the planner, and the operator runs `trust-clocks`. Needs skew.py.

Right (operations.md, "Clocks that jump"): it refuses until the clocks have reached the time that they left, or else locks lapse on time.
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
    done = fleet.command("trust-clocks")
    say("trust-clocks:", done.returncode, done.stdout, done.stderr)
    if done.returncode:
        return "it refuses"
    time.sleep(6)
    need(client.insist("SET", "lock", "a", "NX", "PX", 2000) == "OK", "no lock")
    time.sleep(10)
    left = client("PTTL", "lock")
    now = int(time.time()) - 300
    need(client("SET", "session", "a", "EXAT", now + 120) == "OK", "SET failed")
    say("a key that expires in 120 s reads as", client("GET", "session"))
    expect(left == -2, f"10 s into a lock of 2 s it has {left} ms left, and expiry_held_ms is {fleet.status()['cells'][0].get('expiry_held_ms', 0)}")
    return "the lock lapsed"


check(story)
