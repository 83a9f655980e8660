#!/usr/bin/env python3
"""What a number of small shards costs six spot nodes, as after a fleet has shrunk. It only measures.

    SPOTKV=path/to/spotkv test/growth/small_shards.py 12800"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "faults"))
from lib import *

KEYS, IDLE = 20_000, 15


def cpu(machines):
    return sum(int(n) for m in machines for n in open(f"/proc/{m['pid']}/stat").read().split()[13:15]) / os.sysconf("SC_CLK_TCK") / len(machines)


def megabytes(machines):
    return max(int(open(f"/proc/{m['pid']}/statm").read().split()[1]) for m in machines) * os.sysconf("SC_PAGE_SIZE") // 10**6


def timed(act):
    began = time.monotonic()
    need(act(), "a step failed")
    return time.monotonic() - began


def story():
    sim = Sim("--nodes", 6, "--shards", sys.argv[1], "--memory-mb", 2048, "--cpus", 2)
    spot = [m for m in sim.machines if m["role"] == "spot"]
    for first in range(0, KEYS, 100):
        need(set(sim.client.pipeline([("SET", f"key{i}", "x" * 100) for i in range(first, first + 100)])) == {"OK"}, "a write failed")
    time.sleep(15)
    before = cpu(spot)
    time.sleep(IDLE)
    idle, memory = (cpu(spot) - before) / IDLE, megabytes(spot)
    count = timed(lambda: sim.client("DBSIZE") == KEYS)
    sim.command("restart", "--machine", spot[0]["id"])
    restart = timed(lambda: time.sleep(1) or within(120, sim.healthy))
    return f"{sys.argv[1]} shards: {memory} MB and {idle:.1%} of a core on an idle node, DBSIZE in {count:.2f} s, healthy {restart:.0f} s after a restart"


check(story)
