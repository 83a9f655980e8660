#!/usr/bin/env python3
"""A cell of five pools loses one for good, and new nodes start in the other four. Then it is mended, and most of it dies.

Right: a new node is unready and names the want of a pool, unless it has --ready-when=joined. It is ready once a fifth pool
comes. No death of others makes a ready node unready. With --term-notice 2s, a node that cannot empty itself ends in a few seconds.
"""
import sys

sys.dont_write_bytecode = True
from lib import *
from probes import readiness


def story():
    fleet, _ = small_cluster(8, nodes=5, memory_mb=128)
    fleet.kill("n5")
    waiting, overridden = free_address(), free_address()
    fleet.node("waiting", "p1", "z1", "--http", waiting, "--term-notice", "2s")
    fleet.node("overridden", "p2", "z2", "--http", overridden, "--ready-when=joined")
    expect(within(5, lambda: readiness(overridden)[0] == 200), f"with the override a node says {readiness(overridden)}")
    expect(not within(12, lambda: readiness(waiting)[0] == 200), "a node is ready in a cell of four pools")
    why = readiness(waiting)[1]
    expect("pool" in why and "--ready-when" in why, f"it explains itself as: {why}")

    fleet.spot([6])
    expect(within(30, lambda: readiness(waiting)[0] == 200), f"with a fifth pool it says {readiness(waiting)}")
    need(within(60, lambda: any(m["name"] == "waiting" and m["replicas"] for m in fleet.status()["machines"])), "it was given no replica")
    fleet.kill("n1", "n2", "n3", "n4", "n6")
    expect(not within(8, lambda: readiness(waiting)[0] != 200), f"after others have died it says {readiness(waiting)}")

    fleet.send(signal.SIGTERM, "waiting")
    expect(within(1.9, lambda: readiness(waiting)[0] == 503, pause=0.05), "it stays ready after SIGTERM")
    expect(within(10, lambda: not fleet.running("waiting")), "it still runs 10 s after a notice of 2 s")
    return "it said: " + why


check(story)
