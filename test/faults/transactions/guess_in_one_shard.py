#!/usr/bin/env python3
"""The script of guess_fills_the_image.py reads 500 bytes. The queues that it has declared and never reads share a tag. One client, no fault.

Right: it is served.
Control: those queues have tags of their own, as in guess_fills_the_image.py.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

FIRST_FIVE = "local n = 0 for i = 1, 5 do n = n + #redis.call('lindex', KEYS[i], 0) end return n"


def story():
    _, client = small_cluster(8, nodes=5, memory_mb=1024)
    read, unread = [f"q{i}" for i in range(5)], [f"Q{i}" if CONTROL else f"{{shop}}Q{i}" for i in range(30)]
    for key in unread:
        need(client.insist("RPUSH", key, "x" * 500_000) == 1, "filling failed")
    for key in read + unread:
        for _ in range(2 if key in read else 8):
            need(isinstance(client.insist("RPUSH", key, *["x" * 100] * 500), int), "filling failed")
    replies = [client("EVAL", FIRST_FIVE, 35, *read, *unread) for _ in range(5)]
    expect(replies.count(500) >= 3, f"a script that reads 500 bytes got {set(replies)}")
    return f"it got {replies}"


check(story)
