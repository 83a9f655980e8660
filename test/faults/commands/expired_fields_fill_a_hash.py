#!/usr/bin/env python3
"""A hash has 125 MB in fields that expire together, and one that does not. Just afterwards HLEN is 1, and 40 MB are written. No fault.

Right: the writes are taken, since the hash is far below 128 MiB.
Control: they wait until the expired fields are swept.
"""
import sys

sys.dont_write_bytecode = True
from lib import *


def story():
    _, client = small_cluster(2, nodes=5, memory_mb=1024)
    at = time.time() + 45
    client("HSET", "h", "keep", 1)
    for first in range(0, 250_000, 2000):
        words = [word for i in range(first, first + 2000) for word in (i, "x" * 500)]
        need(client.insist("HSETEX", "h", "PXAT", int(at * 1000), "FIELDS", 2000, *words) == 1, "filling failed")
    need(time.time() < at, "filling was too slow")
    time.sleep(at - time.time() + 0.1)
    need(client("HLEN", "h") == 1, "the fields have not expired")
    if CONTROL:
        need(within(90, lambda: client("MEMORY", "USAGE", "h") < 1e6), "no sweep")
    for i in range(20):
        reply = client("HSET", "h", f"new{i}", "y" * 2_000_000)
        expect(reply == 1, f"with HLEN {client('HLEN', 'h')} and {2 * i} MB live, HSET got {reply}")
    return "all were taken"


check(story)
