#!/usr/bin/env python3
"""A client subscribes to the event `set`. Keys are set, and confirmed. Only then does the client send UNSUBSCRIBE. No fault.

Right: it has every event by the confirmation of its UNSUBSCRIBE, or its connection is closed.
Control: it waits a second before it sends that."""
from lib import *

CHANNEL, ROUNDS, KEYS = "__keyevent@0__:set", 10, 5000


def story():
    _, client = small_cluster(4)
    need(client.insist("CONFIG", "SET", "notify-keyspace-events", "E$") == "OK", "CONFIG SET failed")
    listener, missed = Client(client.port), []
    for n in range(ROUNDS):
        need(listener("SUBSCRIBE", CHANNEL)[0] == b"subscribe", "SUBSCRIBE failed")
        need(client("MSET", *[word for i in range(KEYS) for word in (f"order:{n}:{i:032}", "x")]) == "OK", "MSET failed")
        time.sleep(1 if CONTROL else 0)
        heard, reply = 0, listener("UNSUBSCRIBE", CHANNEL)
        while reply[0] == b"message":
            heard, reply = heard + 1, listener._read()
        need(listener("PING") == "PONG" and reply[0] == b"unsubscribe", "the connection was closed")
        missed.append(KEYS - heard)
        time.sleep(1)
    expect(not any(missed), f"of {KEYS} confirmed writes a round, the subscriber had no event for {missed}, and stayed connected")
    return "it had every event"


check(story)
