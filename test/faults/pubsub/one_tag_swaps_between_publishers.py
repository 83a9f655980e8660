#!/usr/bin/env python3
"""One connection subscribes to a plain channel and a shard channel with the same hash tag. No fault.
Clients of two gateways publish to them in turn, each after the other's reply. Then one publishes to both in a MULTI.

Right: messages are in order among channels with one hash tag.
Control: both are plain channels."""
from lib import *


def story():
    fleet, client = small_cluster(16)
    other, listener, s = Client(free_port()), Client(client.port), "" if CONTROL else "S"
    fleet.start("second", "gateway", "--listen", f"127.0.0.1:{other.port}", "--seed", fleet.addresses(fleet.awake()))
    need(other.insist("GET", "nothing") is None, "the second gateway does not serve")
    listener("SUBSCRIBE", "{t}a"), listener(s + "SUBSCRIBE", "{t}b")

    def case(count, send):
        commands = [("PUBLISH", "{t}a", i) if i % 2 else (s + "PUBLISH", "{t}b", i) for i in range(count)]
        need(all(send(*commands[i:i + 2]) == [1, 1] for i in range(0, count, 2)), "a PUBLISH failed")
        heard = [int(listener._read()[2]) for _ in range(count)]
        swaps = [(a, b) for a, b in zip(heard, heard[1:]) if a > b]
        expect(not swaps, f"of {count} messages, {len(swaps)} came just after a later one")
        return "in order"
    return every_case({"two gateways": lambda: case(5000, lambda a, b: [client(*a), other(*b)]),
                       "MULTI": lambda: case(400, lambda a, b: client.pipeline([("MULTI",), a, b, ("EXEC",)])[-1])})


check(story)
