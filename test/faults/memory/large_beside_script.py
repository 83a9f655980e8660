#!/usr/bin/env python3
"""Nodes with --memory-mb 256 and full caches run a large command and a large script side by side, each at its limit on memory.

The script fills Lua's memory with small tables, and then runs the same command.

Right: each gets its result or an error, and no node has more than 1.25 times its budget resident.
Control: only the command runs.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

MEMORY_MB = 256
UNION = ("SUNIONSTORE", "{t}all", *(f"{{t}}{i}" for i in range(8)))
SCRIPT = "local t = {} for i = 1, 280000 do t[i] = {i} end return redis.call(unpack(ARGV))"


def story():
    fleet, client = small_cluster(1, nodes=5, memory_mb=MEMORY_MB)
    for i in range(8):
        for j in range(0, 60_000, 10_000):
            need(client.insist("SADD", f"{{t}}{i}", *(f"{i}:{n:0100}" for n in range(j, j + 10_000))) in (0, 10_000), "SADD failed")
    values = save(client, {f"value{i}": os.urandom(100_000) for i in range(600)})
    need(not unread(client, values), "the values cannot be read")
    before = fleet.peak_mb()
    large = [("SUNION", *UNION[2:]), *([] if CONTROL else [("EVAL", SCRIPT, 1, "{t}", *UNION)])]
    with Load(client.port, large + [("SET", "written", os.urandom(400_000))], pause=0.02):
        time.sleep(20)
    replies = [client(*command) for command in large]
    finding = f"the largest node went from {before} to {fleet.peak_mb()} MiB; the replies were {[str(r)[:70] for r in replies]}"
    expect(not fleet.ended() and fleet.peak_mb() <= 1.25 * MEMORY_MB, finding)
    return finding


check(story)
