#!/usr/bin/env python3
"""The shipper is away for long, while orders (MSET across two tags) go on and one tag is busy. That tag's shard passes its node's limit, and drops its changes.
It then keeps MB (1150) more. The shipper is started again, and once more if it does not catch up.
The limit is a tenth of a node's space, so a small --capacity-mb stands in for the first 4 GiB. FULL=1 sets nothing, and writes those too.

Right (docs/changes.md): the shipper names the gap, takes a base and catches up. CONTROL=1 never sets that capacity, so nothing is dropped.
A wrong run takes 10 GB of memory.
"""
import lib
from feeds import *

MB, FULL = int(os.environ.get("MB", 1150)), os.environ.get("FULL")
lib.TIME_LIMIT = 600


def story():
    fleet = Fleet(*() if CONTROL or FULL else ("--capacity-mb", 300))
    names = fleet.spot(range(1, 6))
    fleet.found(2)
    client, feed = fleet.gateway(), Feed(fleet)
    busy, calm = fleet.key_of_each_shard(2)
    feed.ship()
    feed.await_base()
    fleet.kill("shipper")

    def work(mb):
        for n in range(mb):
            need(client.insist("MSET", busy, n, calm, n) == "OK", "an order failed")
            need(client.insist("SET", f"{{{busy}}}page", f"{n:010}" * 10**5) == "OK", "a write failed")

    work(4350 if FULL else 35)
    need(CONTROL or within(30, lambda: any("dropping changes" in log_of(fleet, name) for name in names)), "no backlog was dropped")
    time.sleep(3)
    fleet.flags = fleet.flags[:2]
    for name in [] if FULL else names:
        fleet.kill(name)
        fleet.node(name, *fleet.place[name], at=fleet.address[name], seeds=fleet.addresses(fleet.awake()))
        time.sleep(1)
        need(within(40, fleet.healthy), fleet.health())
    work(MB)

    findings = []
    for name in "second", "third":
        feed.ship(name=name)
        fleet.start("reader", "changes", "--from", feed.place, "--since", "now", "--until", "now", "--skip-gaps", "--match", "none")
        refusals = lambda: [line.partition("error=")[2] for line in log_of(fleet, name).splitlines() if "place has failed" in line]
        need(within(150, lambda: not fleet.running("reader") or refusals()), f"the shipper is slow: {log_of(fleet, name)[-300:]}")
        within(10, lambda: not fleet.running("reader"))
        peak = int(fleet._fact(name, "VmHWM")) // 1024
        if fleet.processes["reader"].poll() == 0:
            expect(not findings, f"only a restart let the shipper go on: {findings}")
            return f"the shipper caught up, in {peak} MiB"
        findings.append(f"it takes {peak} MiB, and repeats {refusals()[:1]}")
        fleet.kill(name, "reader")
    raise Wrong(f"the shipper never catches up: {findings[0]}. After a restart {findings[1]}")


check(story)
