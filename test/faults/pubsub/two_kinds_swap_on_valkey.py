#!/usr/bin/env python3
"""A subscriber of a Valkey Cluster listens to a plain channel and a shard channel of one tag. Two connections publish to them in turn, each awaiting its reply.

Right: some messages come after a later one, as they may in spotkv. Control: both connections go to the subscriber's node, and none does. It needs `valkey-cli`."""
from lib import *
from valkeys import Valkey

MESSAGES = 20000


def story():
    nodes = [Valkey("--cluster-enabled", "yes", "--cluster-port", free_port()) for _ in range(3)]
    system("valkey-cli", "--cluster", "create", *(f"127.0.0.1:{node.port}" for node in nodes), "--cluster-yes")
    need(within(20, lambda: all(b"state:ok" in node("CLUSTER", "INFO") for node in nodes)), "the cluster did not form")
    home = next(node for node in nodes if not isinstance(node("SPUBLISH", "{t}shard", "x"), Err))
    elsewhere = Client(home.port) if CONTROL else next(node for node in nodes if node != home)
    subscriber = Client(home.port)
    subscriber("SUBSCRIBE", "{t}plain")
    subscriber("SSUBSCRIBE", "{t}shard")
    for i in range(0, MESSAGES, 2):
        elsewhere("PUBLISH", "{t}plain", i)
        home("SPUBLISH", "{t}shard", i + 1)
    got = [int(subscriber._read()[2]) for _ in range(MESSAGES)]
    swapped = sum(a > b for a, b in zip(got, got[1:]))
    finding = f"{swapped} of {MESSAGES} messages came after a later one"
    expect(bool(swapped) != CONTROL, finding)
    return finding


check(story)
