#!/usr/bin/env python3
"""As two_histories_lose_majority.py: `recover` has gone by a stale disk, and four of the live history's six machines are frozen.

Right: shards that were halted for their two histories stay so under a new planner.
And if the four froze before the two met, a drain does not call a machine empty that holds the live history's copies.
"""
from lib import *

SHARDS = 8
KEYS = [f"k{i}" for i in range(32)]


def fork(fleet):
    """Returns the live history's machines, and a function that has the two histories meet."""
    first, *others = fleet.spot(range(1, 7))
    fleet.found(SHARDS)
    client = fleet.gateway()
    save(client, dict.fromkeys(KEYS, b"old"))
    time.sleep(3)
    fleet.send(signal.SIGINT, first)
    need(within(10, lambda: not fleet.running(first)), "the first node did not stop")
    fleet.seeds = fleet.address[others[0]]
    live = fleet.spot(range(11, 17))
    time.sleep(2)
    need(fleet.command("drain", *others).returncode == 0, "the drain failed")
    fleet.send(signal.SIGTERM, *others)
    need(within(40, lambda: not any(map(fleet.running, others))), "the drained nodes did not stop")
    need(fleet.command("wait").returncode == 0, "the new fleet is not healthy")
    save(client, dict.fromkeys(KEYS, b"new"))

    fleet.seeds = ""
    fleet.restart(first, at=free_address())
    time.sleep(3)
    fleet.seeds = fleet.address[first]
    need(fleet.command("recover", "--all-silent", "--accept-data-loss", "--nothing-else-runs", seeds=fleet.seeds).returncode == 0, "recover failed")
    fleet.spot(range(21, 25))
    need(within(30, lambda: fleet.healthy(seeds=fleet.seeds)), "the rebuilt history is not healthy")

    def meet(why):
        fleet.seeds = fleet.address[live[0]]
        fleet.send(signal.SIGUSR1, first)
        fleet.processes[first].wait(30)
        fleet.restart(first)
        need(within(60, lambda: sum(why in t["why"] for t in fleet.status().get("troubles") or []) == SHARDS), f"the two did not meet: {fleet.health()}")
    return live, meet


def new_planner():
    with Fleet(memory_mb=128) as fleet:
        live, meet = fork(fleet)
        meet("two histories")
        fleet.on_demand([1])
        time.sleep(4)
        fleet.freeze(*live[2:])
        time.sleep(4)
        fleet.on_demand([2])
        time.sleep(2)
        fleet.kill("od1")
        time.sleep(15)
        reply = fleet.gateway()("GET", KEYS[0])
        expect(reply != b"old", f"a key that was confirmed as new reads as old; {fleet.health()}")
        return "the shards stay halted"


def drain():
    with Fleet(memory_mb=128) as fleet:
        live, meet = fork(fleet)
        fleet.freeze(*live[2:])
        time.sleep(5)
        meet("without knowing of the copies")
        done = fleet.spotkv("drain", "--seed", fleet.addresses(fleet.awake()), live[0], seconds=10)
        expect(done.returncode != 0, f"the drain of a machine with the latest values says: {done.stdout}")
        return "the drain waits"


check(lambda: every_case({"a new planner": new_planner, "a drain": drain}))
