#!/usr/bin/env python3
"""A Valkey stands still for 3.5 s. Like go-redis at its defaults, a client gives a pipeline of INCRs 3 s, closes, and sends it again.

Right: Valkey counts twice, as spotkv may when a resend has no token. Control: the client waits, and Valkey counts once."""
from lib import *
from valkeys import Valkey

KEYS = [f"n{i}" for i in range(100)]


def story():
    valkey = Valkey()
    pool = [Client(valkey.port, timeout=60 if CONTROL else 3), Client(valkey.port)]
    for connection in pool:
        connection("PING")
    valkey.freeze()
    threading.Timer(3.5, valkey.wake).start()
    for connection in pool:
        if not isinstance(connection.pipeline([("INCR", key) for key in KEYS])[-1], Err):
            break
    counts = {int(count) for count in valkey("MGET", *KEYS)}
    finding = f"Valkey's counters stand at {counts}"
    expect(counts == {1 if CONTROL else 2}, finding)
    return finding


check(story)
