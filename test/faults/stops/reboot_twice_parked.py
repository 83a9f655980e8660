#!/usr/bin/env python3
"""A shard is parked on one voter, whose pool has two more machines, its witnesses. The voter's machine is rebooted
gracefully (SIGUSR1, and /dev/shm is emptied) while one witness is away for its own graceful restart. Before that one
is back, the voter's machine is rebooted in the same way once more. Then all three run. No power is lost, and no disk is old.

Right: a graceful restart, with or without a reboot, needs no operator once the witnesses answer, even for a parked shard (P15).
Control: the voter is rebooted only once.
"""
import glob
from lib import *


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet = Fleet()
    stay = [fleet.node(f"a{i}", "a", "z0") for i in range(3)]
    leave = fleet.spot(range(1, 5))
    fleet.found(1)
    fleet.seeds = fleet.addresses(stay)
    client = fleet.gateway()
    save(client, {"cart": b"one"})
    fleet.send(signal.SIGTERM, *leave)
    need(within(45, lambda: not any(map(fleet.running, leave))), "nodes outlived their notice")
    need(within(20, lambda: fleet.status().get("shards", {}).get("parked") == 1), f"the shard did not park: {fleet.health()}")
    need(client.insist("GET", "cart") == b"one", "the parked shard serves no read")
    voter = fleet.locate("cart")["leader"]
    witness = next(name for name in stay if name != voter)

    def shut_down(name):
        fleet.send(signal.SIGUSR1, name)
        need(within(20, lambda: not fleet.running(name), 0.02), "the node did not stop")
        for mark in glob.glob("/dev/shm/*/*"):
            if fleet.path(name).encode() in open(mark, "rb").read():
                os.remove(mark)

    shut_down(voter)
    shut_down(witness)
    fleet.restart(voter)
    time.sleep(3)
    if not CONTROL:
        shut_down(voter)
        fleet.restart(voter)
    fleet.restart(witness)
    got = client.insist("GET", "cart", seconds=80)
    if got != b"one":
        say(*[line for line in open(fleet.path(voter + ".log")) if "resumed" in line or "started before" in line or "stopping" in line])
        say(fleet.command("recover", "--all-silent", "--dry-run").stdout)
    expect(got == b"one", f"80 s after all machines are back, the shard is still down: {got}")
    return "the key is read again"


check(story, private=True)
