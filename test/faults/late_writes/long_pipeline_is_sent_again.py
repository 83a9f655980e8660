#!/usr/bin/env python3
"""A pipeline of INCRs and short waits takes 4 s, with no fault. Like go-redis at its defaults, its client closes after 3 s, and sends it again, up to three times.

Right: no key is counted twice. Control: the client waits."""
from lib import *

KEYS = [f"n{i}" for i in range(4000)]


def story():
    _, client = small_cluster(16)
    pipeline = [command for i, key in enumerate(KEYS) for command in [("INCR", key)] + [("BLPOP", "none", 0.1)] * (i % 100 == 0)]
    for sent in range(1, 5):
        own, patience = Client(client.port), 60 if CONTROL else 3
        own("PING")
        timer, began = threading.Timer(patience, own.socket.shutdown, [socket.SHUT_RDWR]), time.monotonic()
        timer.start()
        own.pipeline(pipeline)
        timer.cancel()
        if time.monotonic() - began < patience:
            break
    most = max(int(n or 0) for n in client.insist("MGET", *KEYS))
    finding = f"it was sent {sent} times, and counted {most} times"
    expect(most == 1, finding)
    return finding


check(story)
