#!/usr/bin/env python3
"""A cluster of five starts while one machine's clock is two hours ahead. That clock is mended, and all are right for 15 s.
Then all the clocks jump one hour ahead. No node restarts.

Right (docs/guarantees.md): expiry follows such a jump by one second, so carts with a lifetime of 30 minutes are still there.
Control: the same jump, but that one clock was right at the start.
"""
from lib import *
from skew import Clocks


def case(fast):
    with Clocks() as fleet:
        fleet.clocks(0 if CONTROL else 7200, fast)
        names = fleet.spot(range(1, 6))
        fleet.found(8)
        time.sleep(2)
        fleet.clocks(0, fast)
        time.sleep(15)
        client, carts = fleet.gateway(), [f"cart{i}" for i in range(40)]
        for cart in carts:
            need(client.insist("SET", cart, "x", "EX", 1800) == "OK", "a cart was not saved")
        fleet.clocks(3600, *names)
        time.sleep(5)
        gone = sum(client.insist("GET", cart) is None for cart in carts)
        expect(not gone, f"{gone} of 40 carts with a lifetime of 30 minutes are gone after 5 s")
        return "all carts are there"


check(lambda: every_case({f"{name} was fast": lambda name=name: case(name) for name in ("n1", "n3", "n5")}))
