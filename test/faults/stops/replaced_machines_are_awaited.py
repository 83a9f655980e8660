#!/usr/bin/env python3
"""Six machines die without notice, two at a time. Each is replaced, and every shard is healthy again. Then the six that run lose power, and all return.

Right: the shards serve, since all their voters are back.
Control: 70 s pass before the power fails, so that the planner gives the dead up.
"""
from lib import *


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet, client = small_cluster(4, memory_mb=128)
    saved, first = save(client, {f"k{i}": b"%d" % i for i in range(30)}), fleet.awake()
    for pair in range(3):
        fleet.kill(*first[2 * pair:2 * pair + 2])
        fleet.seeds = fleet.addresses(fleet.awake())
        fleet.spot([7 + 2 * pair, 8 + 2 * pair])
        time.sleep(3)
        need(within(60, fleet.healthy), f"no repair: {fleet.health()}")
    time.sleep(70 if CONTROL else 1)
    last = fleet.awake()
    fleet.seeds = fleet.addresses(last)
    fleet.kill(*last)
    reboot()
    for name in last:
        fleet.restart(name)
    expect_saved(fleet.gateway(), saved, 40, "after the power loss")
    return "every key is served"


check(story, private=True)
