#!/usr/bin/env python3
"""A gateway of release 0.7 stays attached while the cluster's one shard splits.

Right: it reads its key, or says that it must be upgraded. Control: the shard does not split."""
import lib
from lib import *


def story():
    new, old = lib._binary, os.environ.get("PREVIOUS_SPOTKV")
    need(old, "PREVIOUS_SPOTKV must name release 0.7")
    fleet, client = small_cluster(1)
    save(client, {f"key{i}": os.urandom(1000) for i in range(400)})
    lib._binary, kept = old, Client(free_port())
    fleet.start("old", "gateway", "--listen", f"127.0.0.1:{kept.port}", "--seed", fleet.addresses(fleet.awake()))
    lib._binary = new
    need(kept.insist("SET", "cart", "tea") == "OK" and kept("CLIENT", "SETNAME", "impatient") == "OK", "the old gateway does not serve")
    if not CONTROL:
        need(fleet.command("growth", "on", "--split-mb", 0.1).returncode == 0, "growth was refused")
        need(within(60, lambda: fleet.status()["shards"]["total"] > 1 and fleet.healthy()), "the shard has not split")
    got = kept("GET", "cart")
    expect(got == b"tea" or "upgrade" in str(got), f"it got {got}")
    return f"it got {got}"


check(story)
