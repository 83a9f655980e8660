#!/usr/bin/env python3
"""One of nine machines has jumbo frames (MTU 9001) on a path that silently drops packets of over 8,500 bytes. Values have 20 kB.
Handshakes and pings pass. The machine is first the one with most replicas, and then, in a new cluster, the planner.
After a while another machine dies.

Right: every shard is healthy with its standby ready, before that death and after it, and no write fails. The machine may be
used or passed over. The status never advises a recovery.
Control: the path drops everything, so the machine is simply dead.
"""
import sys

sys.dont_write_bytecode = True
from jumbo import *

SHARDS, MACHINES, PATIENCE = 12, 9, 40


def story(plans):
    fleet, *rest = jumbo_cluster(SHARDS, MACHINES)
    with fleet:
        return play(plans, fleet, *rest)


def play(plans, fleet, client, keys, planner):
    fullest = sorted((m for m in fleet.status()["machines"] if m["name"] != planner), key=lambda m: -m["replicas"])
    victim, dying = planner if plans else fullest[0]["name"], fullest[1]["name"]
    others = fleet.addresses(name for name in fleet.awake() if name not in (victim, dying))

    def whole(without=None):
        status = fleet.status(seeds=others)
        expect(not any(t.get("command") for t in status.get("troubles") or []), "the status advises a recovery")
        held = sum(m["replicas"] for m in status.get("machines", []) if m["name"] == without)
        return status and not held and status["shards"]["healthy"] == status["shards"]["standbys"] == SHARDS

    def stays_whole(without=None):
        return within(PATIENCE, lambda: not within(5, lambda: not whole(without), pause=1))

    def state():
        return f"{fleet.health(seeds=others)}, and {fleet.status(seeds=others).get('shards', {}).get('standbys')} have a standby ready"

    with Load(client.port, [("SET", key, os.urandom(20_000)) for key in keys], pause=0.2) as load:
        time.sleep(2)
        fleet.narrow(victim)
        time.sleep(10)
        expect(stays_whole(), f"{PATIENCE + 10} s after the path narrowed, {state()}")
        fleet.kill(dying)
        expect(stays_whole(without=dying), f"{PATIENCE} s after another machine died, {state()}")
    expect(not load.errors(), f"{len(load.errors())} writes failed")
    return f"every shard is healthy with its standby, and none of {len(load.calls)} writes failed"


check(lambda: every_case({"the fullest": lambda: story(False), "the planner": lambda: story(True)}), private=True)
