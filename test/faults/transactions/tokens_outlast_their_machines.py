#!/usr/bin/env python3
"""Orders with tokens are placed, on one tag and on several, and then sent again after each of three changes.

Every node is killed and restarted. Every node is replaced by a new one. A backup is restored into a cluster of another shape.

Right: each repeat gets its first reply and changes nothing, and no key shows for a token.
"""
from lib import *

ORDERS = [[("ONCE", f"o{i}", "INCR", f"n{i % 7}")] for i in range(60)]
ORDERS += [[("MULTI",), ("ONCE", f"m{i}"), ("INCR", f"n{i % 7}"), ("RPUSH", f"l{i % 5}", i), ("EXEC",)] for i in range(60)]


def place(client, order):
    """Repeats an order while it gets errors, as its token allows."""
    end = time.monotonic() + 30
    while isinstance(reply := client.pipeline(order)[-1], Err) and time.monotonic() < end:
        time.sleep(0.2)
    return reply


def story():
    fleet, client = small_cluster(8)
    first = [place(client, order) for order in ORDERS]
    need(not any(isinstance(reply, Err) for reply in first), f"the orders were not placed: {first}")

    def repeat(client, when):
        for order, reply in zip(ORDERS, first):
            expect((again := place(client, order)) == reply, f"{when}, {order} got {again!r}, and at first {reply!r}")
        counted = sum(int(n) for n in client.insist("MGET", *(f"n{i}" for i in range(7))))
        expect(counted == len(ORDERS), f"{when}, {len(ORDERS)} orders have counted {counted}")
        expect((keys := client.insist("DBSIZE")) == 12, f"{when}, there are {keys} keys")

    old = fleet.awake()
    fleet.kill(*old)
    for name in old:
        fleet.restart(name)
    repeat(fleet.gateway(), "after a restart of all")

    new = fleet.spot(range(11, 17))
    need(within(30, lambda: len(fleet.status().get("machines", [])) == 12 and fleet.healthy()), "the new nodes did not join")
    for name in old:
        fleet.send(signal.SIGTERM, name)
        need(within(40, lambda: not fleet.running(name)), f"{name} did not leave")
    repeat(fleet.gateway(seeds=fleet.addresses(new)), "on new machines")

    need((done := fleet.command("backup", "--to", fleet.path("backup"))).returncode == 0, f"backup failed: {done.stderr}")
    other, client = small_cluster(3)
    expect((done := other.command("restore", "--from", fleet.path("backup"))).returncode == 0, f"restore failed: {done.stderr}")
    repeat(client, "after a restore")
    return f"{len(ORDERS)} orders got their first replies after a restart of all, on new machines and after a restore"


check(story)
