#!/usr/bin/env python3
"""SINTERCARD and SINTERSTORE of a set of 30,000 UUID-sized members (1 MB) and one of 400,000, across tags. One client, no fault.

Right: they are served. The rows that they read have under 4 MB.
Control: the two sets share a tag.
"""
import sys

sys.dont_write_bytecode = True
from lib import *


def story():
    _, client = small_cluster(8, nodes=5, memory_mb=1024)
    small = "{big}s" if CONTROL else "s30000"
    for key, members in ("big", 400_000), (small, 30_000):
        for first in range(0, members, 5000):
            need(isinstance(client.insist("SADD", key, *(f"m{i}".ljust(36, "x") for i in range(first, first + 5000))), int), "filling failed")
    got = []
    for command in [("SINTERCARD", 2, "big", small), ("SINTERSTORE", "{big}out", "big", small)] * 2:
        began = time.monotonic()
        got.append((client(*command), round(time.monotonic() - began, 2)))
    expect(all(reply == 30_000 for reply, _ in got), f"replies and seconds: {got}")
    return f"replies and seconds: {got}"


check(story)
