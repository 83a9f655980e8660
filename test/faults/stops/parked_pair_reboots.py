#!/usr/bin/env python3
"""All spot machines go with notice. Two on-demand machines of one pool stay, so each shard parks on one of them.
The cluster is then stopped as the manual says, with SIGUSR1 to all nodes at once, and rebooted. Then new machines come.

Right (docs/guarantees.md): a reboot after SIGUSR1 is no power loss "as long as most of the cell was still running or was signalled at the same time".
Every key is served again.
Control (CONTROL=1): three on-demand machines stay.
"""
import glob
from lib import *

STAYING, SHARDS = 3 if CONTROL or os.environ.get("CONTROL") == "1" else 2, 12


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet = Fleet("--term-notice", "10s", memory_mb=128)
    staying = [fleet.node(f"od{i}", "od", "z0", "--on-demand") for i in range(STAYING)]
    spot = fleet.spot(range(1, 7))
    fleet.found(SHARDS)
    client = fleet.gateway()
    saved = save(client, {f"cart:{i}": b"x" for i in range(60)})
    fleet.send(signal.SIGTERM, *spot)
    need(within(25, lambda: fleet.awake() == staying), "the spot nodes did not stop")
    need(within(15, lambda: fleet.status().get("shards", {}).get("parked") == SHARDS), "the shards did not park")
    time.sleep(3)
    fleet.send(signal.SIGUSR1, *staying)
    need(within(20, lambda: not fleet.awake()), "the nodes did not stop")
    for mark in glob.glob("/dev/shm/*/*"):
        os.remove(mark)
    for name in staying:
        fleet.restart(name)
    time.sleep(3)
    fleet.spot(range(7, 13))
    expect(within(30, fleet.healthy), f"30 s after new machines came, {fleet.health()}")
    expect_saved(client, saved, 10, "after the shards got healthy")
    return "every key is served again"


check(story, private=True)
