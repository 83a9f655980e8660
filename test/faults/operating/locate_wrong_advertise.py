#!/usr/bin/env python3
"""An on-demand machine joins a healthy cluster with a mistyped --advertise. It becomes the planner, and the operator locates a key,
turns the standbys off and takes a backup.

Right: the machine is refused, or the commands succeed.
Control: its --advertise is right.
"""
from lib import *


def story():
    fleet, _ = small_cluster(8, memory_mb=128)
    seeds, listen = fleet.addresses(fleet.awake()), free_address()
    fleet.node("od1", "od1", "z1", "--on-demand", "--advertise", listen if CONTROL else free_address(), at=listen)
    if not within(30, lambda: any(m["name"] == "od1" for m in fleet.status(seeds=seeds).get("machines") or [])):
        need(fleet.healthy(seeds=seeds), "the cluster is not healthy")
        return "the machine was not let in"
    time.sleep(5)
    for words in ("locate", "--key", "cart"), ("standbys", "off"), ("backup", "--to", fleet.path("backup")):
        done = fleet.command(*words, seeds=seeds)
        expect(done.returncode == 0, f"the status lists the machine, and {words[0]} says: {done.stderr}")
    return "all three commands succeeded"


check(story, private=True)
