#!/usr/bin/env python3
"""Two different backups are restored into one empty cluster at the same moment, without --existing. This is tried 20 times.

Right: a restore refuses a cluster that holds keys, so at most one of the two commands ends with 0.
Control: the second runs after the first has ended.
"""
from lib import *


def story():
    fleet, _ = small_cluster(2, nodes=5)
    client, seeds, sources = fleet.gateway("--allow-flush"), fleet.addresses(fleet.awake()), ("east", "west")
    need(within(30, lambda: format_of(client) >= 4), "the cluster did not reach the newest format")
    for source in sources:
        need(client.insist("FLUSHALL") == "OK", "the flush failed")
        save(client, {f"k{i}": source for i in range(20)})
        need(fleet.command("backup", "--to", fleet.path(source)).returncode == 0, "the backup failed")
    for attempt in range(1, 21):
        need(client.insist("FLUSHALL") == "OK", "the flush failed")
        for source in sources:
            fleet.start(source, "restore", "--seed", seeds, "--from", fleet.path(source))
            if CONTROL:
                fleet.processes[source].wait()
        codes = [fleet.processes[source].wait() for source in sources]
        values = client.pipeline([("GET", f"k{i}") for i in range(20)])
        expect(codes != [0, 0], f"in try {attempt} both ended with 0, and {values.count(b'east')} keys are of one backup and {values.count(b'west')} of the other")
    return "one of the two was always refused"


check(story)
