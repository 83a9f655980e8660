#!/usr/bin/env python3
"""Two shards are away, and 60 clients each wait with an MGET of a key on both. Then ten more wait with a GET on the first shard alone.
The first shard returns, and the second stays away.

Right (docs/gateway.md, "Holding commands"): the GETs are answered within 10 s of the first shard's serving a new one.
Control: the 60 clients wait with a GET on the second shard.
"""
from lib import *


def wait_with(port, *words):
    replies = []
    threading.Thread(target=lambda: replies.append(Client(port, timeout=120, patient=True)(*words)), daemon=True).start()
    return replies


def story():
    fleet, client = small_cluster(8, nodes=10, memory_mb=128)
    keys = fleet.key_of_each_shard(8)
    save(client, dict.fromkeys(keys, b"v"))
    voters = {key: set(fleet.voters(key)) for key in keys}
    first, second = max(((a, b) for a in keys for b in keys), key=lambda pair: len(voters[pair[1]] - voters[pair[0]]))
    away = sorted(voters[second], key=lambda name: name in voters[first])[:3]
    need(len(voters[first] - set(away)) >= 3, "all shards have the same voters")
    briefly = voters[first] - set(away)

    fleet.freeze(*away, *briefly)
    time.sleep(3)
    for i in range(60):
        wait_with(client.port, *(("GET", second) if CONTROL else ("MGET", first, second) if i % 2 else ("MGET", second, first)))
    time.sleep(6)
    reads = [wait_with(client.port, "GET", first) for _ in range(10)]
    time.sleep(6)
    fleet.wake(*briefly)
    need((reply := client.insist("GET", first)) == b"v", f"the first shard did not return: {reply}")
    began = time.monotonic()
    within(40, lambda: all(reads), pause=0.1)
    took, answered = time.monotonic() - began, sum(replies == [b"v"] for replies in reads)
    expect(answered == len(reads) and took < 10, f"{took:.0f} s after their shard served a new GET, {answered} of {len(reads)} waiting GETs have been answered")
    return f"the waiting GETs were answered {took:.1f} s after a new one"


check(story)
