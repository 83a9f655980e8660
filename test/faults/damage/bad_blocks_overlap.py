#!/usr/bin/env python3
"""Five rows of a shard each have one sound copy left, each on a different machine. So every replica has four bad blocks.

Right: all five replicas are mended, and every key can then be read.
Control: each replica has one bad block.
"""
import glob

from lib import *


def story():
    fleet, client = small_cluster(1, nodes=5, memory_mb=128)
    names = fleet.awake()
    saved = save(client, {f"cart:{i}": os.urandom(20_000) for i in range(200)})
    save(client, {f"page:{i}": os.urandom(20_000) for i in range(1000)})
    time.sleep(5)
    keys = list(saved)[::40]
    for name, own in zip(names, keys):
        for key in [own] if CONTROL else set(keys) - {own}:
            flipped = False
            for path in glob.glob(fleet.path(name + "/replicas/tables/*")):
                with open(path, "r+b") as f:
                    if (at := f.read().find(saved[key][:64])) >= 0:
                        f.seek(at)
                        f.write(bytes([saved[key][0] ^ 1]))
                        flipped = True
            need(flipped, f"{name} has no table with {key}")

    def logged(words):
        return [name for name in names if words in open(fleet.path(name + ".log")).read()]

    need(within(90, lambda: logged("a replica is damaged") == names), "the scrub did not find the damage")
    expect(within(30, lambda: logged("mended a damaged replica") == names), f"only {logged('mended a damaged replica')} were mended, and the status has {fleet.health()}")
    expect_saved(client, saved, 20, "after the mending")
    expect(within(10, fleet.healthy), "the shard did not get healthy")
    return "all five were mended"


check(story)
