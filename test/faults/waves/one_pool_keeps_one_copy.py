#!/usr/bin/env python3
"""All five pools get 15 s of notice. Three idle machines of a sixth stay, and the shards park there. Then one of the three dies unannounced.

Right: the other two had room and time for every shard, so `recover --accept-data-loss` finds them all.
Control: the three are in three pools.
"""
from lib import *


def story():
    fleet = Fleet("--term-notice", "15s", memory_mb=64)
    old = fleet.spot(range(1, 6))
    fleet.found(12)
    saved = save(fleet.gateway(), {f"k{i}": b"v%d" % i for i in range(200)})
    last = [fleet.node(f"last{i}", f"last{i * CONTROL}", "z0") for i in range(3)]
    need(within(30, lambda: len(fleet.status().get("machines", [])) == 8), "the idle machines did not join")
    fleet.send(signal.SIGTERM, *old)
    need(within(30, lambda: not any(map(fleet.running, old))), "nodes outlived their notice")
    time.sleep(5)
    fleet.kill(last[0])
    time.sleep(3)
    done = fleet.command("recover", "--all-silent", "--accept-data-loss")
    need(done.returncode == 0, f"recover failed: {done.stderr}")
    lost = (done.stdout + done.stderr).count("ALL ITS DATA IS LOST")
    expect(not lost, f"{lost} of 12 shards have no copy, beside two machines that had room and time for all")
    fleet.seeds = fleet.addresses(fleet.awake())
    fleet.spot(range(6, 9))
    expect_saved(fleet.gateway(), saved, 30, "after recover")
    return "every saved key is read"


check(story)
