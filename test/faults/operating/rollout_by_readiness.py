#!/usr/bin/env python3
"""An orchestrator replaces six nodes one by one: SIGTERM, SIGKILL when the notice is up, a new node on an empty disk
in the same pool, and on to the next once its /readyz succeeds. A node holds several times what its link can move in a notice.

With RELEASED_SPOTKV the first six run that binary, so the rollout is an upgrade, and an old planner answers the new nodes.

Right: every shard has five safe copies whenever a machine is stopped, and every key is read at the end.
Control: the orchestrator also runs `spotkv wait`.
"""
import sys

sys.dont_write_bytecode = True
import lib
from lib import *
from probes import readiness

SHARDS, NODES, MB, LINK_MBIT, NOTICE = 24, 6, 12, 8, 3


def story():
    fleet, new = Fleet("--link-mbit", LINK_MBIT, memory_mb=128), lib._binary
    lib._binary = os.environ.get("RELEASED_SPOTKV", new)
    old = fleet.spot(range(1, NODES + 1), pools=NODES)
    fleet.found(SHARDS)
    lib._binary, client = new, fleet.gateway()
    saved = save(client, {f"order:{i}": os.urandom(8000) for i in range(MB * 125)})
    need(within(40, fleet.healthy), "the loaded cluster is not healthy")
    waits = []
    for i, name in enumerate(old, NODES + 1):
        copies = fleet.status()["shards"]["by_safe_copies"]
        expect(not any(copies[:5]), f"a new node was ready, and {name} was to be stopped next, while the shards with 0 to 5 safe copies were {copies}")
        fleet.send(signal.SIGTERM, name)
        within(NOTICE, lambda: not fleet.running(name))
        fleet.kill(name)
        http, began = free_address(), time.monotonic()
        fleet.node(f"n{i}", *fleet.place[name], "--http", http, seeds=fleet.addresses(fleet.awake()))
        expect(within(90, lambda: readiness(http)[0] == 200), f"n{i} is not ready after 90 s: {readiness(http)}")
        if CONTROL:
            need(fleet.command("wait").returncode == 0, "wait failed")
        waits.append(round(time.monotonic() - began))
    expect_saved(client, saved, 10, "after the rollout")
    return f"all {len(saved)} keys are read, and the new nodes were ready after {waits} s"


check(story)
