#!/usr/bin/env python3
"""Three of five voters die unannounced, and the other two get 10 s of notice, beside four idle machines.
Before an operator acts, one of those four dies too.

Right: two copies were left and there was room for more, so `recover --accept-data-loss` finds every shard.
Control: none of the four dies.
"""
from lib import *


def story():
    fleet = Fleet("--term-notice", "10s", memory_mb=64)
    old = fleet.spot(range(1, 6))
    fleet.found(16)
    saved = save(fleet.gateway(), {f"k{i}": b"v%d" % i for i in range(200)})
    time.sleep(2)
    fleet.kill(*old[:3])
    fleet.seeds = fleet.addresses(old[3:])
    fleet.spot(range(6, 10))
    need(within(30, lambda: len(fleet.status().get("machines", [])) == 9), "the idle machines did not join")
    fleet.send(signal.SIGTERM, *old[3:])
    need(within(25, lambda: not any(map(fleet.running, old))), "nodes outlived their notice")
    if not CONTROL:
        idle = [m for m in fleet.status()["machines"] if m["name"] in fleet.awake()]
        fleet.kill(max(idle, key=lambda m: m["replicas"])["name"])
    time.sleep(3)
    done = fleet.command("recover", "--all-silent", "--accept-data-loss")
    need(done.returncode == 0, f"recover failed: {done.stderr}")
    lost = (done.stdout + done.stderr).count("ALL ITS DATA IS LOST")
    expect(not lost, f"{lost} of 16 shards have no copy, beside three machines that had room and time for all")
    expect_saved(fleet.gateway(), saved, 30, "after recover")
    return "every saved key is read after recover"


check(story)
