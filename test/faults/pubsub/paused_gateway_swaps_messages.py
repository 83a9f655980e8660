#!/usr/bin/env python3
"""One connection publishes ten messages a second, each after the last one's reply. Nearly all go to a channel that nobody hears.
Sixteen subscribers on another gateway have two channels each, and get one message on each, 4 s apart. Their gateway is paused meanwhile. Every shard serves.

Right: each subscriber gets its two messages in the order sent, or is cut off.
Control: the two are 1 s apart."""
from lib import *


def story():
    fleet, client = small_cluster(16)
    other = Client(free_port())
    fleet.start("other", "gateway", "--listen", f"127.0.0.1:{other.port}", "--seed", fleet.seeds)
    need(other.insist("GET", "nothing") is None, "the second gateway does not serve")
    listeners = [Client(other.port) for _ in range(16)]
    for i, listener in enumerate(listeners):
        need(all(listener("SUBSCRIBE", f"{kind}{i}")[0] == b"subscribe" for kind in ("join", "emit")), "SUBSCRIBE failed")
    fleet.freeze("other")
    for kind, beats in ("join", 10 if CONTROL else 40), ("emit", 30 if CONTROL else 0):
        need(all(client("PUBLISH", f"{kind}{i}", kind) == 1 for i in range(16)), "PUBLISH failed")
        for _ in range(beats):
            client("PUBLISH", "beat", 1)
            time.sleep(0.1)
    fleet.wake("other")
    swapped = sum([listener._read()[2] for _ in range(2)] != [b"join", b"emit"] for listener in listeners)
    expect(not swapped, f"{swapped} of 16 subscribers got the later message first")
    return "all came in order"


check(story)
