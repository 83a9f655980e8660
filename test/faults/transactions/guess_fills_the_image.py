#!/usr/bin/env python3
"""A script across tags loops over some of its keys, and reads well under 12 MiB. It has declared other collections too. One client, no fault.

Right: it is served.
Control: the keys that it does not read are not declared.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

FIRST_FIVE = "local n = 0 for i = 1, 5 do n = n + #redis.call('lindex', KEYS[i], 0) end return n"
LAST_KEYS = "local n = 0 for i = #KEYS - ARGV[1] + 1, #KEYS do n = n + #redis.call(ARGV[2], KEYS[i], 0, -1) end return n"


def story():
    _, client = small_cluster(8, nodes=5, memory_mb=1024)

    def fill(command, name, keys, *runs):
        names = [f"{name}{i}" for i in range(keys)]
        for key in names:
            for count, size in runs:
                for first in range(0, count, 500):
                    items = [(i, f"{i:07}".ljust(size, "x")) for i in range(first, min(count, first + 500))]
                    words = [word for item in items for word in item[command == "RPUSH":]]
                    need(isinstance(client.insist(command, key, *words), int), "filling failed")
        return names

    def others(*arguments):
        return [] if CONTROL else fill(*arguments)

    wrong = []

    def call(what, right, script, keys, *arguments):
        if (reply := client("EVAL", script, len(keys), *keys, *arguments)) != right:
            wrong.append(f"{what}: {reply}")

    call("500 bytes from five queues", 500, FIRST_FIVE, fill("RPUSH", "q", 5, (1000, 100)) + others("RPUSH", "Q", 30, (1, 500_000), (4000, 100)))
    call("3 MB from ten sorted sets", 3000, LAST_KEYS, others("ZADD", "Z", 16, (1000, 1000)) + fill("ZADD", "z", 10, (300, 1000)), 10, "zrange")
    expect(not wrong, "\n".join(wrong))
    return "both scripts were served"


check(story)
