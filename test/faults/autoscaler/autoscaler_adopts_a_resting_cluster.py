#!/usr/bin/env python3
"""Two clusters share the prefix `spotkv-`. Every group of the first has its label. The second, `spotkv-dev-`, was made by the last release's module and has none.
That one rests on five on-demand machines, with its spot groups at size 0. The first runs the autoscaler.

Right: "the autoscaler manages the groups that have one of its cluster's nodes, and those with the same label", so no group of the second changes.
Control: the second is called `spotkv-test-`, so that its groups come last in the order of names.
"""
from scaling_groups import *


def story():
    aws, ours, theirs = Groups(), Fleet(memory_mb=64), Fleet(memory_mb=64)
    ours.seeds = ours.addresses(ours.on_demand(range(1)))
    for pool in range(5):
        aws.add(f"spotkv-r6gd.large-{pool}", ours, f"p{pool}", f"z{pool % 3}", 1, 1, 3)
    for zone in range(3):
        aws.add(f"spotkv-on-demand-{zone}", ours, f"fallback{zone}", f"z{zone}", 0, 0, 3, on_demand=True)
    ours.found(4)
    for group in aws.all.values():
        group.label = "spotkv"
    other = "spotkv-test" if CONTROL else "spotkv-dev"
    theirs.seeds = theirs.addresses(theirs.on_demand(range(5)))
    theirs.found(4)
    for pool in range(5):
        aws.add(f"{other}-r6gd.large-{pool}", theirs, f"p{pool}", f"z{pool % 3}", 0, 0, 6)
    ours.start("autoscaler", "autoscale", "--seed", ours.seeds, "--aws-groups", "spotkv-", "--every", "1s", "--dry-after", "5s", **aws.variables)
    time.sleep(20)
    say(open(ours.path("autoscaler.log")).read()[-1200:])
    need(ours.running("autoscaler"), "the autoscaler ended")
    bought = sum(g.size for g in aws.all.values() if g.fleet is theirs)
    expect(not bought, f"the autoscaler bought {bought} machines for the other cluster")
    return "no group of the other cluster changed"


check(story)
