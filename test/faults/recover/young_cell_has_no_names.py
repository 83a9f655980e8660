#!/usr/bin/env python3
"""One of two cells dies just after `init` has ended. New nodes are started, and `recover` is given a --fence-command.

Right: the command gets each lost machine's name.
Control: the cell dies ten seconds later.
"""
from lib import *


def story():
    fleet = Fleet(memory_mb=128)

    def add(numbers):
        for i in numbers:
            fleet.node(f"n{i}", f"p{i % 6}", f"z{i % 3}")

    add(range(12))
    done = fleet.spotkv("init", "--seed", fleet.seeds, "--shards", 16, "--machines", 12, "--cells", 2)
    need(done.returncode == 0, f"init failed: {done.stderr}")
    time.sleep(10 if CONTROL else 0)
    lost = sorted(m["name"] for m in fleet.status()["machines"] if m["cell"] == 1)
    for name in lost:
        fleet.kill(name)
    fleet.seeds = fleet.addresses(fleet.awake())
    time.sleep(15)
    add(range(12, 18))
    need(within(40, lambda: sum(m["cell"] == 1 and not m.get("silent") for m in fleet.status().get("machines", [])) >= 3), "the new nodes did not join the lost cell")
    calls = fleet.path("calls")
    open(calls, "w").close()
    done = fleet.command("recover", "--all-silent", "--accept-data-loss", "--fence-command", f'echo "$FENCE_NAME" >>{calls}')
    named = sorted(open(calls).read().split())
    expect(named == lost, f"the command got {named}, and the lost machines are {lost}. recover said: {done.stderr.strip()}")
    return f"all {len(lost)} machines were switched off by name"


check(story)
