#!/usr/bin/env python3
"""An on-demand machine joins a healthy cluster with a mistyped --advertise. The operator drains it.

Right: the machine is refused, or the drain succeeds.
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
    done = fleet.command("drain", "od1", "--timeout", "20s", seeds=seeds)
    expect(done.returncode == 0, f"the status lists the machine, and its drain says: {done.stderr}")
    return "the machine was drained"


check(story, private=True)
