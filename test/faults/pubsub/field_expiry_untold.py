#!/usr/bin/env python3
"""Couriers' presence is a field with a lifetime. Each is seen to have expired, and is then set again. There is no fault.

Right: each expiry has its `hexpired` event, as a key's has its `expired`.
Control: a second passes before the field is set again.
"""
from lib import *

ROUNDS = 20


def story():
    _, client = small_cluster(2)
    need(client.insist("CONFIG", "SET", "notify-keyspace-events", "EA") == "OK", "events cannot be turned on")
    listener = Client(client.port, timeout=5)
    need(listener("SUBSCRIBE", "__keyevent@0__:hexpired")[2] == 1, "SUBSCRIBE failed")
    for i in range(ROUNDS):
        key = f"{{online}}:{i}"
        need(client("HSET", key, "ann", 1, "bob", 1) == 2 and client("HPEXPIRE", key, 50, "FIELDS", 1, "ann") == [1], "a write failed")
        need(within(5, lambda: client("HGET", key, "ann") is None, pause=0.005), "the field did not expire")
        if CONTROL:
            time.sleep(1)
        need(client("HSET", key, "ann", 2) == 1, "HSET did not take the field for new")
    heard = 0
    try:
        while listener._read():
            heard += 1
    except TimeoutError:
        pass
    expect(heard == ROUNDS, f"{ROUNDS} fields were seen to expire, and there were {heard} hexpired events")
    return "every field's expiry had its event"


check(story)
