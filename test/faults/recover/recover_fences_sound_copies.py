#!/usr/bin/env python3
"""Four of five machines are down, and the survivor has a bad block in one of four shards. `recover` leaves that shard down,
and tells the operator to bring back a machine with a sound copy. The operator brings back all four.

Right: every key is served.
Control: `recover` is a dry run.
"""
import glob
from lib import *


def story():
    fleet, client = small_cluster(4, nodes=5, memory_mb=64)
    saved = save(client, {f"k{i}": os.urandom(20000) for i in range(400)})
    survivor, *lost = fleet.awake()
    time.sleep(2)  # until every copy has every write
    fleet.kill(survivor, *lost)
    with open(max(glob.glob(fleet.path(survivor) + "/replicas/tables/*"), key=os.path.getsize), "r+b") as f:
        f.seek(os.path.getsize(f.name) // 3)
        f.write(b"\x55\xaa\x55")
    fleet.restart(survivor)
    need(within(70, lambda: "is damaged" in open(fleet.path(survivor + ".log")).read()), "the scrub found nothing")
    done = fleet.command("recover", *lost, "--accept-data-loss", "--nothing-else-runs", *["--dry-run"] * CONTROL)
    say(done.stdout, done.stderr)
    need("Bring back a machine" in done.stderr, "no shard was left down")
    fleet.seeds = fleet.address[survivor]
    for name in lost:
        fleet.restart(name)
    expect_saved(client, saved, 40, "after all the machines returned")
    return "every key is served"


check(story)
