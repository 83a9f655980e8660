#!/usr/bin/env python3
"""A new gateway serves a cluster that still has nodes of release 0.9 ($LAST_SPOTKV). A MULTI sets an order and marks it with SETBIT,
which 0.9 lacks. The same bug was once fixed for 0.7, where the gateway now refuses such a transaction whole.

Right: each MULTI applies whole or not at all. The control has only new nodes."""
import lib
from lib import *


def story():
    new, old = lib._binary, shutil.which(os.environ.get("LAST_SPOTKV", ""))
    need(old, "LAST_SPOTKV must name the binary of release 0.9")
    fleet = Fleet()
    lib._binary = new if CONTROL else old
    fleet.spot(range(1, 6))
    fleet.found(4)
    lib._binary = new
    client = fleet.gateway()
    need(client.insist("SET", "ready", 1) == "OK", "the cluster takes no write")
    halves = []
    for i in range(20):
        reply = client.pipeline([("MULTI",), ("SET", f"order:{{{i}}}", "paid"), ("SETBIT", f"paid:{{{i}}}", 0, 1), ("EXEC",)])[-1]
        if client.insist("EXISTS", f"order:{{{i}}}", f"paid:{{{i}}}") == 1:
            halves.append(reply)
    expect(not halves, f"{len(halves)} of 20 transactions applied by half: {halves[:1]}")
    return "every transaction applied whole or not at all"


check(story, private=True)
