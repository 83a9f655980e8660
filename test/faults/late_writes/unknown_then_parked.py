#!/usr/bin/env python3
"""As parked_fenced_read.py, but the shard parks before the gateway can save anything more in it.

To hold that moment open, the gateway stands still from its UNKNOWN until the shard has parked.

Right: a parked shard serves reads, so that key can be read through the same gateway.
Control: no voter is paused, so the write gets OK.
"""
from lib import *


def story():
    fleet, client = small_cluster(1, nodes=5)
    save(client, {"cart": b"one", "other": b"one"})
    voters = fleet.voters("cart")
    paused = [] if CONTROL else voters[2:]
    fleet.freeze(*paused)
    reply = client("SET", "cart", "two")
    fleet.freeze("gateway")
    need(reply.startswith("OK" if CONTROL else "UNKNOWN"), f"the write gave {reply}")
    time.sleep(4)  # for whatever the gateway had sent to lapse
    fleet.wake(*paused)
    need(within(30, fleet.healthy), "the shard did not heal")
    fleet.send(signal.SIGTERM, *voters[2:])
    need(within(45, lambda: not any(map(fleet.running, voters[2:]))), "nodes outlived their notice")
    need(within(20, lambda: fleet.status().get("shards", {}).get("parked") == 1), f"the shard did not park: {fleet.health()}")
    fleet.wake("gateway")
    need(client.insist("GET", "other") == b"one", "the parked shard serves no read at all")
    got = client.insist("GET", "cart", seconds=15)
    fresh = fleet.gateway().insist("GET", "cart")
    expect(got in (b"one", b"two"), f"a new gateway reads the key as {fresh!r}, and this one serves other keys, but for 15 s gives {got}")
    return f"the key reads as {got!r}"


check(story)
