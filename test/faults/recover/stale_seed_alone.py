#!/usr/bin/env python3
"""As stale_seed_recover.py, but `recover` is given only the stale seed, and the two histories then meet.

Right: the status says so, and after the manual's steps for giving up the rebuilt history every key has its latest value.
"""
import signal
import sys
import time

sys.dont_write_bytecode = True
from lib import Err, Fleet, check, expect, expect_saved, free_address, need, save, say, within


def story():
    fleet = Fleet(memory_mb=128)
    first, *others = fleet.spot(range(1, 7))
    fleet.found(16)
    client = fleet.gateway()
    keys = [f"k{i}" for i in range(64)]
    save(client, {key: b"old" for key in keys})
    time.sleep(3)
    fleet.send(signal.SIGINT, first)
    need(within(10, lambda: not fleet.running(first)), "the first node did not stop")
    fleet.seeds = fleet.address[others[0]]
    live = fleet.spot(range(11, 17))
    time.sleep(2)
    need(fleet.command("drain", *others).returncode == 0, "the drain failed")
    fleet.send(signal.SIGTERM, *others)
    need(within(40, lambda: not any(map(fleet.running, others))), "the drained nodes did not stop")
    need(fleet.command("wait").returncode == 0, "the new fleet is not healthy")
    saved = save(client, {key: b"new" for key in keys})

    fleet.seeds = ""
    fleet.restart(first, at=free_address())
    time.sleep(15)
    need(fleet.command("recover", "--all-silent", "--accept-data-loss", "--nothing-else-runs", seeds=fleet.address[first]).returncode == 0, "recover failed")
    fleet.seeds = fleet.address[first]
    added = fleet.spot(range(21, 25))
    time.sleep(10)
    fleet.seeds = fleet.addresses([first, live[0]])
    fleet.restart(added[0]) if not fleet.kill(added[0]) else None
    fleet.spot([25])
    fleet.kill(live[1])
    fleet.restart(live[1])
    told = lambda: [t["why"] for t in fleet.status(seeds=fleet.address[live[0]]).get("troubles") or [] if "two histories" in t["why"]]
    need(within(90, told, pause=1), f"the histories did not meet, or one was dropped: {fleet.health(seeds=fleet.address[live[0]])}")
    time.sleep(15)
    say(len(told()), "shards:", told()[:1])
    old = [key for key in keys[:8] if client.insist("GET", key, seconds=1) == b"old"]
    expect(not old, f"{old} read as old")

    fleet.kill(first, *added, "n25")
    fleet.seeds = fleet.addresses(live)
    for name in live:
        fleet.send(signal.SIGUSR1, name)
        fleet.processes[name].wait(30)
        fleet.restart(name)
        time.sleep(3)
    expect_saved(fleet.gateway(), saved, 90, "after the rebuilt history was given up")
    return "every key has its latest value"


check(story)
