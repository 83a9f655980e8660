#!/usr/bin/env python3
"""All nodes but one are upgraded, and so is the gateway. An order is sent as MULTI, SET, XADD, EXEC, and another with GEOADD.

Right: each applies whole, or is refused whole, as through a gateway of 0.7, and as one with PUBLISH is.
Control: the last node is upgraded too. PREVIOUS_SPOTKV must name release 0.7.
"""
import lib
from lib import *


def story():
    new, lib._binary = lib._binary, shutil.which(os.environ.get("PREVIOUS_SPOTKV", ""))
    need(lib._binary, "PREVIOUS_SPOTKV must name release 0.7")
    fleet = Fleet(memory_mb=128)
    names = fleet.spot(range(6))
    fleet.found(12)
    lib._binary = new
    for name in names if CONTROL else names[:-1]:
        fleet.send(signal.SIGUSR1, name)
        need(within(10, lambda: not fleet.running(name), 0.05), f"{name} did not stop")
        fleet.restart(name)
        need(within(30, fleet.healthy), fleet.health())
    time.sleep(8)
    client, halves = fleet.gateway(), {}
    for i in range(30):
        for command in ("XADD", f"{{{i}}}outbox", "*", "order", i), ("GEOADD", f"{{{i}}}places", 13, 38, i):
            order = f"{{{i}}}order:{command[0]}"
            reply = client.pipeline([("MULTI",), ("SET", order, "paid"), command, ("EXEC",)])[-1]
            if client("EXISTS", order, command[1]) == 1:
                halves.setdefault(command[0], []).append(reply)
    expect(not halves, "; ".join(f"{len(replies)} of 30 orders were saved without their {name}: {replies[0]!r:.70}" for name, replies in halves.items()))
    return "every transaction was whole"


check(story)
