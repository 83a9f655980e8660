#!/usr/bin/env python3
"""Every node of a new fleet has the same two seeds. Two `spotkv init`s start at once, each with one of those.

It is a race, so new clusters are founded for up to 60 s.

Right: one cluster is founded. A command that loses the race may succeed or fail.
Control: the second command runs after the first has ended.
"""
from lib import *


def found_once():
    with Fleet(memory_mb=128) as fleet:
        addresses = [free_address(), free_address()]
        fleet.seeds = ",".join(addresses)
        for i, address in enumerate(addresses):
            fleet.node(f"od{i}", f"od{i}", f"z{i}", "--on-demand", at=address)
        fleet.spot(range(1, 6))
        time.sleep(2)
        for i, address in enumerate(addresses):
            fleet.start(f"init{i}", "init", "--seed", address, "--shards", 8, "--machines", 7)
            time.sleep(3 if CONTROL else 0)

        def clusters():
            ids = [fleet.status(seeds=address).get("spec", {}).get("id") for address in addresses]
            return set(ids) if all(ids) else None
        need(within(20, clusters), "a seed is in no cluster")
        expect(within(10, lambda: len(clusters() or ()) == 1),
               f"the two seeds are in different clusters, and the commands' exits are {[fleet.processes[f'init{i}'].poll() for i in (0, 1)]}")


def story():
    end, rounds = time.monotonic() + 60, 0
    while time.monotonic() < end:
        rounds += 1
        say("founding", rounds)
        found_once()
    return f"each of {rounds} foundings made one cluster"


check(story)
