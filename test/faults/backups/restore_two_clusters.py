#!/usr/bin/env python3
"""A backup is to be restored into a new cluster, but the list of seeds still has a node of the live one. Both have the same secret, here none.

Right: the restore refuses, as `status`, `drain` and `recover` do, and the live cluster keeps its confirmed write.
Control: only the new cluster's seed is given.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

RUNS = 20


def story():
    live, client = small_cluster(4, nodes=5)
    new, _ = small_cluster(4, nodes=5)
    save(client, {"order": b"placed"})
    need(live.command("backup", "--to", live.path("backup")).returncode == 0, "the backup failed")
    seeds, undone = new.seeds if CONTROL else f"{new.seeds},{live.seeds}", []
    for _ in range(RUNS):
        save(client, {"order": b"paid"})
        done = new.command("restore", "--from", live.path("backup"), "--existing", "overwrite", seeds=seeds)
        if client.insist("GET", "order") != b"paid":
            undone.append(done.returncode)
    expect(not undone, f"{len(undone)} of {RUNS} runs overwrote the live cluster, whose seed came second. {undone.count(0)} of those exited with 0")
    return f"the live cluster is untouched, and the last run exited with {done.returncode}"


check(story)
