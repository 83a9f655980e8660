#!/usr/bin/env python3
"""Two shards lie on ten machines, each of which has room for one. Three voters of one die unannounced, and its other two get 20 s of notice.
The other shard has five copies, and can spare two.

Right: a spare copy gives up its room, so every saved key is read after `recover --accept-data-loss`.
Control: all five get notice, so that the shard has a leader for its rescue.
"""
from lib import *


def story():
    fleet = Fleet("--term-notice", "20s", "--capacity-mb", 8, memory_mb=64)
    fleet.spot(range(1, 11), pools=5)
    fleet.found(2, "--no-standbys")
    keys = fleet.key_of_each_shard(2)
    saved = save(fleet.gateway(), {f"{{{key}}}{i}": os.urandom(100_000) for key in keys for i in range(50)})
    voters, others = map(fleet.voters, keys)
    need(not set(voters) & set(others), "the shards share a machine")
    time.sleep(2)
    if not CONTROL:
        fleet.kill(*voters[:3])
        time.sleep(3)
    fleet.send(signal.SIGTERM, *filter(fleet.running, voters))
    need(within(35, lambda: not any(map(fleet.running, voters))), "nodes outlived their notice")
    time.sleep(3)
    copies = len(fleet.locate(keys[1]).get("voters") or [])
    done = fleet.command("recover", "--all-silent", "--accept-data-loss")
    expect("ALL ITS DATA IS LOST" not in done.stdout + done.stderr, f"one shard has no copy, while the other keeps {copies}")
    fleet.seeds = fleet.addresses(fleet.awake())
    fleet.spot(range(11, 16))
    expect_saved(fleet.gateway(), saved, 30, "after recover")
    return f"every saved key is read, and the other shard kept {copies} copies"


check(story)
