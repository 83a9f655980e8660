#!/usr/bin/env python3
"""As unknown_then_parked.py: a write of `cart` gets UNKNOWN, and its shard parks before the gateway can fence it.

The known issue is that `cart` cannot be read. But nor can any two other keys of that shard in one MGET or EXISTS,
for as long as the shard is parked. Each try takes the whole hold of 4 s.

Right: "other tags are served" (P30), and a parked shard serves reads (P19).
Control: no voter is paused, so the write gets OK.
"""
from lib import *


def story():
    fleet, client = small_cluster(1, nodes=5)
    save(client, {"cart": b"one", "a": b"1", "b": b"2"})
    voters = fleet.voters("cart")
    paused = [] if CONTROL else voters[2:]
    fleet.freeze(*paused)
    reply = client("SET", "cart", "two")
    fleet.freeze("gateway")
    need(reply.startswith("OK" if CONTROL else "UNKNOWN"), f"the write gave {reply}")
    time.sleep(4)
    fleet.wake(*paused)
    need(within(30, fleet.healthy), "the shard did not heal")
    fleet.send(signal.SIGTERM, *voters[2:])
    need(within(45, lambda: not any(map(fleet.running, voters[2:]))), "nodes outlived their notice")
    need(within(20, lambda: fleet.status().get("shards", {}).get("parked") == 1), f"the shard did not park: {fleet.health()}")
    fleet.wake("gateway")
    need(client.insist("GET", "a") == b"1" and client.insist("GET", "b") == b"2", "the parked shard serves no read at all")

    def case(commands, wanted):
        began = time.monotonic()
        got = client.pipeline(commands)
        expect(got == wanted, f"after {time.monotonic() - began:.1f} s, {got}")
        return "served"
    return every_case({
        "MGET a b": lambda: case([("MGET", "a", "b")], [[b"1", b"2"]]),
        "EXISTS a b": lambda: case([("EXISTS", "a", "b")], [2]),
    })


check(story)
