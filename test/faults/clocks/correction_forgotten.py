#!/usr/bin/env python3
"""A gateway's agreed time is 2 s ahead of the nodes': its clock has always been ahead, and theirs jumped for 4 s. A leader corrects it at its next write.
6 s later three voters are paused for 2.8 s while it writes again.

Right (docs/gateway.md): no write lands after its UNKNOWN.
Control: the pause comes at once after the correction.
"""
from lib import *
from skew import Clocks
from unknown_lands_two_fast_clocks import two_gateways


def prepare(fleet, jump):
    names = fleet.spot(range(1, 6))
    fleet.found(1)
    fleet.clocks(3600, "first")
    first, second = two_gateways(fleet, names)
    with Load(first.port, [("GET", "warm")]):
        fleet.clocks(jump, *names)
        time.sleep(4)
        fleet.clocks(0, *names)
        time.sleep(10)
    return first, second


def late():
    with Clocks() as fleet:
        first, second = prepare(fleet, 2)
        paused, confirmed, unknown = fleet.voters("warm")[:3], [], []

        def use(key, again):
            if Client(first.port)("SET", key, "old").startswith("UNKNOWN"):
                if not again:
                    unknown.append(key)
                elif Client(second.port)("SET", key, "new") == "OK":
                    confirmed.append(key)
        save(first, {"warm": "x"})
        with Load(first.port, [("GET", "warm")]):
            time.sleep(0 if CONTROL else 6)
        save(second, {"warm": "x"})
        fleet.freeze(*paused)
        threads = [threading.Thread(target=use, args=(f"k{i}", i % 3)) for i in range(30)]
        for t in threads:
            t.start()
        time.sleep(2.8)
        fleet.wake(*paused)
        for t in threads:
            t.join()
        time.sleep(1.5)
        need(unknown, "no write got UNKNOWN")
        lost, taken = sum(second.insist("GET", k) != b"new" for k in confirmed), sum(second.insist("GET", k) is not None for k in unknown)
        found = f"{lost} of {len(confirmed)} confirmed writes were overwritten, and {taken} of {len(unknown)} others were taken after their UNKNOWN"
        expect(not lost and not taken, found)
        return found


check(late)
