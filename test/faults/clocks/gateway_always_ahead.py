#!/usr/bin/env python3
"""A gateway's clock has been an hour ahead since it started. The nodes' clocks jump ahead for 4 s, and are mended.
The story goes on 10 s later.

  lock  The jump is 8 s. Right (docs/guarantees.md): a lock of 2 s lapses, since no node's clock is wrong.
  late  It is 2 s. Three voters are paused for 2.8 s during the gateway's first writes since. Right (docs/gateway.md): none lands after its UNKNOWN.

Control: the nodes' clocks do not jump.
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
        fleet.clocks(0 if CONTROL else jump, *names)
        time.sleep(4)
        fleet.clocks(0, *names)
        time.sleep(10)
    return first, second


def lock():
    with Clocks() as fleet:
        first, _ = prepare(fleet, 8)
        need(first.insist("SET", "lock", "a", "NX", "PX", 2000) == "OK", "no lock")
        time.sleep(4)
        expect((left := first("PTTL", "lock")) == -2, f"4 s into a lock of 2 s it has {left} ms left")
        return "the lock lapsed"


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


check(lambda: every_case({"lock": lock, "late": late}))
