#!/usr/bin/env python3
"""One connection subscribes to a plain channel and a shard channel with the same hash tag. Another publishes to them in turn. No fault.

Right: messages are in order among channels with one hash tag.
Control: both are plain channels."""
from lib import *


def story():
    _, client = small_cluster(16)
    listener, s = Client(client.port), "" if CONTROL else "S"
    listener("SUBSCRIBE", "{t}a"), listener(s + "SUBSCRIBE", "{t}b")

    def case(count, send):
        replies = send([("PUBLISH", "{t}a", i) if i % 2 else (s + "PUBLISH", "{t}b", i) for i in range(count)])
        need(replies == [1] * count, "a PUBLISH failed")
        heard = [int(listener._read()[2]) for _ in range(count)]
        swaps = [(a, b) for a, b in zip(heard, heard[1:]) if a > b]
        expect(not swaps, f"of {count} messages, {len(swaps)} came just after a later one: {swaps[:3]}")
        return "in order"
    return every_case({"pipelined": lambda: case(20, client.pipeline), "each awaited": lambda: case(5000, lambda commands: [client(*c) for c in commands])})


check(story)
