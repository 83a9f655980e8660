#!/usr/bin/env python3
"""Reads of many small collections with different tags, a few MB in all: SINTER of 100 sets, and a script with HGETALL of 30 hashes.
One client, no fault.

Right: each is served in one of three tries.
Control: the keys share a tag.
"""
import sys

sys.dont_write_bytecode = True
from lib import *


def story():
    _, client = small_cluster(8, nodes=5, memory_mb=1024)
    tag, members = "{t}" if CONTROL else "", [f"{i:020}" for i in range(1500)]
    sets, hashes = [f"{tag}s{i}" for i in range(100)], [f"{tag}h{i}" for i in range(30)]
    for key in sets:
        need(client.insist("SADD", key, *members[:1000]) == 1000, "SADD failed")
    for key in hashes:
        need(client.insist("HSET", key, *(w for m in members for w in (m, m))) == 1500, "HSET failed")

    def play(*command):
        tries = []
        for _ in range(3):
            began = time.monotonic()
            reply = client(*command)
            tries.append(round(time.monotonic() - began, 2))
            if not isinstance(reply, Err):
                return f"served, seconds {tries}"
        raise Wrong(f"seconds {tries}: {reply}")
    return every_case({
        "SINTER": lambda: play("SINTER", *sets),
        "HGETALL": lambda: play("EVAL", "local n = 0 for _, k in ipairs(KEYS) do n = n + #redis.call('hgetall', k) end return n", len(hashes), *hashes),
    })


check(story)
