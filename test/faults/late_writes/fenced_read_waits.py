#!/usr/bin/env python3
"""One shard loses its majority, and a write of one of its keys gets UNKNOWN. The other shards serve.

Well after the shard has failed for a whole hold, a client reads that key three times.

Right: each read gets NOTAPPLIED at once (P31).
Control: the same with another key of the dead shard, whose write did not get UNKNOWN.
"""
from lib import *


def story():
    fleet, client = small_cluster(16, nodes=9)
    places = {f"k{i}": fleet.locate(f"k{i}") for i in range(40)}
    key, sibling = next((a, b) for a in places for b in places if a < b and places[a]["shard"] == places[b]["shard"])
    lost = fleet.voters(key)[2:]
    need(healthy := next((k for k in places if len(set(places[k]["voters"]) & set(lost)) < 2), None), "every shard is hit")
    save(client, {key: b"1", sibling: b"1", healthy: b"1"})
    fleet.freeze(*lost)
    need((reply := client("SET", key, "2")).startswith("UNKNOWN"), f"the write gave {reply}")
    fleet.kill(*lost)
    need(client.insist("SET", healthy, "2") == "OK", "the other shard does not serve")
    client = Client(client.port, timeout=100)

    def timed(commands, most):
        client("GET", sibling), client("GET", sibling)  # the gateway knows that the shard is down
        began = time.monotonic()
        replies = client.pipeline(commands)
        took = time.monotonic() - began
        expect(took < most, f"took {took:.1f} s ({replies[0]})")
        return f"took {took:.1f} s"
    read = ("GET", sibling if CONTROL else key)
    return every_case({f"read {i}": lambda: timed([read], 2) for i in (1, 2, 3)})


check(story)
