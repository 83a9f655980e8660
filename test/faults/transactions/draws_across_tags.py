#!/usr/bin/env python3
"""A set has 2,000,000 members. Scripts draw 200 of them, at once and one by one, and push them to a list on another shard. No fault.

Right: each script succeeds.
Control: the keys share a tag.
"""
from lib import *

DRAWS = {
    "at once": "redis.call('srandmember', KEYS[1], 200)",
    "one by one": "(function() local all = {} for i = 1, 200 do all[i] = redis.call('spop', KEYS[1]) end return all end)()",
}


def story():
    fleet, client = small_cluster(8, nodes=5, memory_mb=1024)
    shard = fleet.locate("tickets")["shard"]
    winners = "{tickets}winners" if CONTROL else next(k for k in map("winners{}".format, range(99)) if fleet.locate(k)["shard"] != shard)
    for first in range(0, 2_000_000, 5000):
        need(not isinstance(client.insist("SADD", "tickets", *range(first, first + 5000)), Err), "SADD failed")
    took = []
    for name, draw in DRAWS.items():
        client.insist("DEL", winners)
        began = time.monotonic()
        reply = client("EVAL", f"return redis.call('rpush', KEYS[2], unpack({draw}))", 2, "tickets", winners)
        took.append(f"{name} in {time.monotonic() - began:.2f} s")
        expect(reply == 200, f"{took[-1]}: {reply}")
        expect(len(set(client.insist("LRANGE", winners, 0, -1))) == 200, f"{name}: a member was drawn twice")
    expect((left := client.insist("SCARD", "tickets")) == 1_999_800, f"{left} members are left")
    return "drawn " + ", and ".join(took)


check(story)
