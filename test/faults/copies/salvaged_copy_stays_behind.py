#!/usr/bin/env python3
"""Three of five voters return on old disks, so the shard waits. The other two get notice, and hand their copies to an idle machine.
That one gets notice in turn, beside another idle machine.

Right: it hands the copy on, so every saved key is read after `recover --accept-data-loss`.
Control: it gets no notice.
"""
from lib import *


def story():
    fleet = Fleet("--term-notice", "10s", memory_mb=64)
    old = fleet.spot(range(1, 6))
    fleet.found(4)
    client = fleet.gateway()
    save(client, {f"k{i}": b"old" for i in range(40)})
    fleet.freeze(*old[:3])
    for name in old[:3]:
        take_image(fleet.path(name), fleet.path(name + ".image"))
    fleet.wake(*old[:3])
    saved = save(client, {f"k{i}": b"new" for i in range(40)})
    time.sleep(10)  # for the witnesses to hear how far the logs have got
    fleet.kill(*old[:3])
    fleet.seeds = fleet.addresses(old)
    for name in old[:3]:
        revert(fleet.path(name), fleet.path(name + ".image"))
        fleet.restart(name)
    time.sleep(5)
    need(fleet.status()["shards"]["unavailable"] == 4, "the shards do not wait")
    for number, leaving in (6, old[3:]), (7, [] if CONTROL else ["n6"]):
        fleet.spot([number])
        need(within(30, lambda: any(m["name"] == f"n{number}" for m in fleet.status().get("machines", []))), "an idle machine did not join")
        fleet.send(signal.SIGTERM, *leaving)
        need(within(25, lambda: not any(map(fleet.running, leaving))), "nodes outlived their notice")
    time.sleep(3)
    done = fleet.command("recover", "--all-silent", "--accept-data-loss")
    need(done.returncode == 0, f"recover failed: {done.stderr}")
    expect_saved(fleet.gateway(), saved, 30, "after recover")
    return "every saved key is read after recover"


check(story)
