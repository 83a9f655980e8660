#!/usr/bin/env python3
"""`init` is repeated, as by a provisioning script, on a young cluster that stored its shards long ago and has since lost two of its five machines.

Right: it changes nothing and exits with 0, since the shards are stored and take writes.
Control: only one machine is lost.
"""
from lib import *


def story():
    fleet, client = small_cluster(8, nodes=5)
    save(client, {"cart": b"tea"})
    fleet.kill(*(["n5"] if CONTROL else ["n4", "n5"]))
    time.sleep(8)
    save(client, {f"key{i}": b"x" for i in range(64)})
    done = fleet.command("init", "--shards", 8, "--machines", 5, "--timeout", "20s")
    expect(done.returncode == 0, f"the repeated init failed: {done.stderr}")
    return "the repeated init exits with 0"


check(story)
