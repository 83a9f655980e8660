#!/usr/bin/env python3
"""Two clusters share a region, and every group has its cluster's label, as the manual and the Terraform module give it. The seeds are in no group.
Every spot pool of the first cluster dries up, and its machines are taken one after another. Its autoscaler is then restarted ("you may kill it at any time").

Right: with fewer than five spot pools, it "at once fills one on-demand group for each missing pool".
Control: the other cluster's groups have another prefix.
"""
from scaling_groups import *


def story():
    aws, clusters = Groups(), {}
    for name in "spotkv", "dev" if CONTROL else "spotkv-dev":
        fleet = clusters[name] = Fleet(memory_mb=64)
        fleet.seeds = fleet.addresses(fleet.on_demand(range(1)))
        for pool in range(5):
            aws.add(f"{name}-r6gd.large-{pool}", fleet, f"p{pool}", f"z{pool % 3}", 1, 1, 3)
        for zone in range(3):
            aws.add(f"{name}-on-demand-{zone}", fleet, f"fallback{zone}", f"z{zone}", 0, 0, 3, on_demand=True)
        fleet.found(4)
        for group in aws.all.values():
            if group.fleet is fleet:
                group.label = name
    ours, _ = clusters.values()
    client = ours.gateway(seeds=ours.seeds)
    save(client, {"cart": b"1"})
    mine = [g for g in aws.all.values() if g.fleet is ours]
    for group in mine:
        group.dry = not group.on_demand
        for instance in list(group.instances):
            ours.send(signal.SIGTERM, instance)
            time.sleep(4)
            aws.take_back(instance)
    ours.start("autoscaler", "autoscale", "--seed", ours.seeds, "--aws-groups", "spotkv-", "--every", "1s", "--dry-after", "5s", **aws.variables)

    def stand_ins():
        return sum(len(g.instances) for g in mine if g.on_demand)
    within(40, lambda: stand_ins() >= 2)
    say(open(ours.path("autoscaler.log")).read()[-900:])
    need(ours.running("autoscaler"), "the autoscaler ended")
    expect(stand_ins() >= 2, f"after 40 s it has bought {stand_ins()} on-demand machines, and a write gets {client('SET', 'cart', 2)!r:.90}")
    return f"it bought {stand_ins()} on-demand machines, and a write gets {client.insist('SET', 'cart', 2)!r:.90}"


check(story)
