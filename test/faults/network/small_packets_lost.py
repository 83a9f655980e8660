#!/usr/bin/env python3
"""The path to one of nine machines silently drops packets of over 1,200 bytes. Handshakes, pings and the clients' small writes pass,
but no copy of a shard does, since each has a value of 20 kB. After a while another machine dies. Several clusters are tried.

Right: every shard gets back to healthy with its standby. The machine may be used or passed over.
Control: the path drops everything, so the machine is simply dead.
"""
import sys

sys.dont_write_bytecode = True
from jumbo import *

SHARDS, MACHINES, PATIENCE, CLUSTERS = 12, 9, 60, 5


def story():
    fleet, client, keys, planner = jumbo_cluster(SHARDS, MACHINES)
    with fleet:
        victim, dying = (m["name"] for m in sorted((m for m in fleet.status()["machines"] if m["name"] != planner), key=lambda m: -m["replicas"])[:2])
        others = fleet.addresses(name for name in fleet.awake() if name not in (victim, dying))

        def whole():
            status = fleet.status(seeds=others)
            held = sum(m["replicas"] for m in status.get("machines", []) if m["name"] == dying)
            return status and not held and status["shards"]["healthy"] == status["shards"]["standbys"] == SHARDS

        save(client, {f"{{{key}}}large": os.urandom(20_000) for key in keys})
        with Load(client.port, [("SET", key, "small") for key in keys], pause=0.2):
            time.sleep(2)
            system("ip", "link", "set", victim, *(["down"] if CONTROL else ["mtu", 1200]))
            time.sleep(10)
            fleet.kill(dying)
            repaired = within(PATIENCE, lambda: not within(5, lambda: not whole(), pause=1))
        shards = fleet.status(seeds=others).get("shards", {})
        expect(repaired, f"{PATIENCE} s after another machine died, {shards.get('healthy')} of {SHARDS} shards are healthy, and {shards.get('standbys')} have a standby")
        return "every shard is healthy with its standby"


check(lambda: [story() for _ in range(CLUSTERS)][-1], private=True)
