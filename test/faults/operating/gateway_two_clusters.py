#!/usr/bin/env python3
"""A gateway's list of seeds has nodes of two clusters, which have the same secret, here none. It is started again and again.

Right: it refuses to start, or always serves the same cluster.
Control: only one cluster's seeds are given.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

RUNS = 20


def story():
    old, old_client = small_cluster(4, nodes=5)
    new, new_client = small_cluster(4, nodes=5)
    save(old_client, {"order": b"placed"})
    save(new_client, {"order": b"paid"})
    lists = [new.seeds] * 2 if CONTROL else [f"{new.seeds},{old.seeds}", f"{old.seeds},{new.seeds}"]
    read = []
    for run in range(RUNS):
        client = new.gateway(seeds=lists[run % 2])
        if new.running("gateway"):
            read.append(client.insist("GET", "order"))
    expect(len(set(read)) < 2, f"{read.count(b'placed')} of {RUNS} starts served the old cluster, and {read.count(b'paid')} the new one")
    return f"{len(read)} of {RUNS} starts served, all the same cluster"


check(story)
