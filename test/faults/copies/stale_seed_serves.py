#!/usr/bin/env python3
"""The first node is off while the fleet turns over and every key is written anew. It returns, and is the only seed of `recover`.

The operator accepts the loss of data, as that command demands, and adds machines and a gateway with the same seed.

Right: that gateway gives no value from before the turnover. `recover` may refuse, and reads may fail.
Control: a live node is a seed too.
"""
from lib import *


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
    save(client, {key: b"new" for key in keys})

    fleet.seeds = ""
    fleet.restart(first, at=free_address())
    time.sleep(15)
    fleet.seeds = fleet.addresses([first, live[0]] if CONTROL else [first])
    done = fleet.command("recover", "--all-silent", "--accept-data-loss", seeds=fleet.seeds)
    fleet.spot(range(21, 25))
    client = fleet.gateway(seeds=fleet.seeds)
    old = within(20, lambda: client.pipeline([("GET", key) for key in keys[:8]]).count(b"old"), pause=1)
    expect(not old, f"recover exited with {done.returncode}, and {old} of 8 keys that were confirmed as new read as old")
    return "no key went back"


check(story)
