#!/usr/bin/env python3
"""Two founded cells lose power, and only the first is back so far, so its shards wait. The operator runs `recover --all-silent`, which refuses.

Right: it does not say that machines are fenced, or that waiting will not help. None is, and all shards serve once the second cell is back.
Control: one machine of the first cell is still away too.
"""
import glob

from lib import *


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet = Fleet(memory_mb=128)
    names = fleet.spot(range(12), pools=6)
    fleet.found(8, "--cells", 2)
    saved = save(fleet.gateway(), {f"k{i}": b"%d" % i for i in range(40)})
    first = [m["name"] for m in fleet.status()["machines"] if not m.get("cell")][CONTROL:]
    fleet.kill(*names)
    for mark in glob.glob("/dev/shm/*/*"):
        os.unlink(mark)
    fleet.seeds = fleet.addresses(names)
    for name in first:
        fleet.restart(name)
    time.sleep(13)
    done = fleet.command("recover", "--all-silent")
    need(done.returncode != 0, "recover did not refuse")
    for name in set(names) - set(first):
        fleet.restart(name)
    expect_saved(fleet.gateway(), saved, 40, "after all came back")
    expect("will not help" not in done.stderr, f"waiting brought back every key, but recover had said: {done.stderr}")
    return f"recover said: {done.stderr}"


check(story, private=True)
