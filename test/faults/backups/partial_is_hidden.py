#!/usr/bin/env python3
"""A series gets a partial backup while some shards are down. The next run finds all shards down, and copies nothing.

The operator then follows the first run's advice: "To use it as it is, restore with --partial".
Right: that restores the keys of the partial backup. CONTROL=1 leaves the second run out.
"""
from lib import *



def story():
    fleet, client = small_cluster(16, nodes=9, founding=("--no-standbys",))
    save(client, {f"k{i}": "x" for i in range(200)})
    backup = "backup", "--incremental", "--to", fleet.path("series"), "--patience", "1s", "--parallel", 16
    fleet.kill(*fleet.voters("k0")[:3])
    done = fleet.command(*backup)
    need("restore with --partial" in done.stderr, f"the first backup is not partial: {done.stderr}")
    if not CONTROL:
        fleet.kill(*fleet.awake()[2:])
        done = fleet.command(*backup)
        need("No backup was made" in done.stderr, f"the second backup gave: {done.stderr}")
    fleet.kill(*fleet.processes)
    fleet, client = small_cluster(2, nodes=5)
    done = fleet.command("restore", "--partial", "--from", backup[3])
    expect(keys := client.insist("DBSIZE"), f"no key was restored: {done.stderr}")
    return f"{keys} of 200 keys were restored"


check(story)
