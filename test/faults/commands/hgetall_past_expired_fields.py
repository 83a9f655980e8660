#!/usr/bin/env python3
"""A hash has 20 fields that never expire, and 800,000 that expire at one moment. Just after that it is read whole. No fault.

Right: HGETALL gives the 20.
Control: only 20,000 expire."""
from lib import *


def story():
    _, client = small_cluster(1, nodes=5, memory_mb=1024)
    client, end = Client(client.port, timeout=60), int(time.time()) + 45
    need(client("HSET", "h", *[word for i in range(20) for word in (f"lasting{i}", 1)]) == 20, "HSET failed")
    for first in range(0, 20_000 if CONTROL else 800_000, 10_000):
        need(client.insist("HSETEX", "h", "EXAT", end, "FIELDS", 10_000, *[word for i in range(first, first + 10_000) for word in (f"{i:07}", 1)]) == 1, "HSETEX failed")
    need(time.time() < end, "filling took too long")
    time.sleep(end + 0.1 - time.time())
    began, reply = time.monotonic(), client("HGETALL", "h")
    took = time.monotonic() - began
    expect(not isinstance(reply, Err) and len(reply) == 40, f"after {took:.1f} s HGETALL gave {str(reply)[:150]}")
    return f"HGETALL took {took:.1f} s"


check(story)
