#!/usr/bin/env python3
"""Every machine is replaced, and then all restart at once. The leader and two more voters are paused, a client sends SET k old,
and they wake 0.3 s after its UNKNOWN.

In one case the first machines' clocks were five minutes ahead. So the cell's running time is that far ahead of its date.
In the other all clocks are right, but the cell still counts the old machines. So it hears no majority.

Right (docs/gateway.md, "Through another gateway"): no leader takes a write after its hold.
Control: the clocks are right, and the new machines are a majority.
"""
from lib import *
from skew import Clocks
from unknown_lands_two_fast_clocks import two_gateways


def play(fleet, fast, newcomers):
    fleet.clocks(fast, "gateway", *(f"n{i}" for i in range(1, 6)))
    names = fleet.spot(range(1, 6))
    fleet.found(1)
    client = fleet.gateway()
    save(client, {"warm": "x"})
    fleet.clocks(0, "gateway", *names)
    time.sleep(8)
    old, names = names, fleet.spot(range(6, 6 + newcomers))
    time.sleep(3)
    need((done := fleet.command("drain", *old)).returncode == 0, f"drain failed: {done.stderr}")
    fleet.kill(*old)
    fleet.send(signal.SIGUSR1, *names)
    need(within(30, lambda: not fleet.awake()), "the nodes did not stop")
    time.sleep(1)
    for name in names:
        fleet.restart(name)
    need(within(40, fleet.healthy), "the cluster did not come back")
    first, second = two_gateways(fleet, names)
    save(first, {"warm": "x"})
    tried = late = 0
    for turn in range(6):
        need(within(30, fleet.healthy), "the shard is not healthy")
        paused, key = fleet.voters("warm")[:3], f"k{turn}"
        time.sleep(0.5)
        save(first, {"warm": "x"})  # which corrects the gateway's idea of the shard's time
        fleet.send(signal.SIGSTOP, *paused)
        time.sleep(0.03)
        reply = first("SET", key, "old")
        time.sleep(0.3)
        fleet.send(signal.SIGCONT, *paused)
        time.sleep(1.5)
        if reply.startswith("UNKNOWN"):
            tried, late = tried + 1, late + (second.insist("GET", key) is not None)
    need(tried, "no write got UNKNOWN")
    expect(not late, f"a leader that was paused for all of their hold took {late} of {tried} writes after their UNKNOWN")
    return f"none of {tried} writes was taken after its UNKNOWN"


def case(fast, newcomers):
    def story():
        with Clocks() as fleet:
            return play(fleet, *((0, 6) if CONTROL else (fast, newcomers)))
    return story


check(lambda: every_case({"after fast clocks": case(300, 6), "without a majority": case(0, 5)}))
