#!/usr/bin/env python3
"""The three seeds are the machines of an on-demand group with a minimum of three. One gets SIGUSR1, and its reboot would take 100 s.

Right: the autoscaler spares its seeds, so that machine is neither retired nor ended, and its address comes back.
Control: the reboot takes 30 s.
"""
from scaling_groups import *


def story():
    aws, fleet = Groups(), Fleet(memory_mb=64)
    aws.add("spotkv-seeds", fleet, "steady", "z0", 3, 3, 6, on_demand=True)
    seeds = list(aws.all["spotkv-seeds"].instances)
    fleet.seeds = fleet.addresses(seeds)
    for pool in range(4):
        aws.add(f"spotkv-p{pool}", fleet, f"p{pool}", f"z{(pool + 1) % 3}", 1, 1, 3)
    fleet.found(8)
    fleet.start("autoscaler", "autoscale", "--seed", fleet.seeds, "--aws-groups", "spotkv-", "--every", "1s", **aws.variables)
    time.sleep(3)
    replicas, seed = min((m["replicas"], m["name"]) for m in fleet.status()["machines"] if m["name"] in seeds)
    say(seed, "holds", replicas, "replicas")
    fleet.send(signal.SIGUSR1, seed)
    began = time.monotonic()
    ended = within(30 if CONTROL else 100, lambda: not aws.group_of(seed))
    say(open(fleet.path("autoscaler.log")).read()[-600:])
    expect(not ended, f"the autoscaler ended a seed {time.monotonic() - began:.0f} s into its orderly reboot")
    return "the seed was spared"


check(story)
