#!/usr/bin/env python3
"""As two_histories_lose_one.py, but two of the first machines stay in the live fleet, and are frozen while `recover` runs.

So it fences them, and when the two parts meet the live history is left with three voters of some shards. The rebuilt one has five machines.

Right: no copy was dropped meanwhile, so every key has its latest value.
Control: `recover` is left out.
"""
from lib import *

SHARDS = 16


def story():
    fleet = Fleet(memory_mb=128)

    def restart(name):
        fleet.send(signal.SIGUSR1, name)
        fleet.processes[name].wait(30)
        fleet.restart(name)

    def forked():
        return sum("two histories" in t["why"] for t in fleet.status().get("troubles") or [])

    first, *others = fleet.spot(range(1, 7))
    fleet.found(SHARDS)
    client = fleet.gateway()
    keys = [f"k{i}" for i in range(64)]
    save(client, dict.fromkeys(keys, b"old"))
    time.sleep(3)
    fleet.send(signal.SIGINT, first)
    need(within(10, lambda: not fleet.running(first)), "the first node did not stop")
    stay, others = others[:2], others[2:]
    fleet.seeds = fleet.address[others[0]]
    live = fleet.spot(range(11, 15))
    time.sleep(2)
    need(fleet.command("drain", *others).returncode == 0, "the drain failed")
    fleet.send(signal.SIGTERM, *others)
    need(within(40, lambda: not any(map(fleet.running, others))), "the drained nodes did not stop")
    need(fleet.command("wait").returncode == 0, "the new fleet is not healthy")
    save(client, dict.fromkeys(keys, b"new"))

    fleet.seeds = ""
    fleet.freeze(*stay)
    fleet.restart(first, at=free_address())
    time.sleep(3)
    if not CONTROL:
        need(fleet.command("recover", "--all-silent", "--accept-data-loss", "--nothing-else-runs", seeds=fleet.address[first]).returncode == 0, "recover failed")
    fleet.seeds = fleet.address[first]
    added = fleet.spot(range(21, 25))
    time.sleep(10)
    fleet.seeds = fleet.address[live[0]]
    restart(first)
    fleet.wake(*stay)
    need(within(80, lambda: {first, *live} <= {m["name"] for m in fleet.status().get("machines", []) if not m.get("silent")}), "the two parts did not meet")
    time.sleep(8)
    say(forked(), "of", SHARDS, "shards have two histories;", fleet.health())

    time.sleep(20)
    fleet.kill(first, *added)
    fleet.seeds = fleet.addresses(live)
    for name in live + stay:
        restart(name)
        time.sleep(3)
    client = fleet.gateway()
    within(40, fleet.healthy)
    replies = {}
    threads = [threading.Thread(target=lambda key=key: replies.update({key: Client(client.port).insist("GET", key, seconds=5)})) for key in keys]
    for step in (threading.Thread.start, threading.Thread.join):
        for thread in threads:
            step(thread)
    old, failed = sum(r == b"old" for r in replies.values()), sum(isinstance(r, Err) for r in replies.values())
    expect(all(r == b"new" for r in replies.values()),
           f"after the rebuilt history was given up, {old} of {len(keys)} keys went back and {failed} cannot be read; {fleet.health()}")
    return "every key has its latest value"


check(story)
