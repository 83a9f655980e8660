#!/usr/bin/env python3
"""A sorted set holds 6,000 documents of 8 KB by time, and the oldest 3,900 are removed with one ZREMRANGEBYSCORE.

Right: it removes them, since a removal by range "costs little at any size" (docs/commands.md#limits, CHANGELOG.md).
The control removes more: 4,100.
"""
from lib import *

MEMBERS, BYTES, OLD = 6000, 8000, 4100 if CONTROL else 3900


def story():
    _, client = small_cluster(4, memory_mb=512)
    within(10, lambda: client("MSET", "a", 1, "b", 2) == "OK")
    for first in range(0, MEMBERS, 100):
        reply = client.insist("ZADD", "events", *[w for i in range(first, first + 100) for w in (i, f"{i:08}".ljust(BYTES, "x"))])
        need(not isinstance(reply, Err), f"ZADD gave {reply}")
    reply = client.insist("ZREMRANGEBYSCORE", "events", "-inf", f"({OLD}", seconds=3)
    expect(reply == OLD, f"removing {OLD} of {MEMBERS} members gave {reply}")
    expect(client.insist("ZCARD", "events") == MEMBERS - OLD, "the wrong number is left")
    return f"{OLD} members were removed"


check(story)
