#!/usr/bin/env python3
"""No fault. One client has 1,000 patterns such as `*:7`. Another listens for `set` events. One MSET writes 10,000 keys.

Right: the listener gets their events and that of a later SET, or is disconnected.
Control (CONTROL=1): the same keys are written 100 at a time, each lot once the last has been heard.
PATTERN, PATTERNS and KEYS change the sizes. With MIXED=1 one node runs the last release (LAST_SPOTKV).
"""
import os
import threading
import time

import lib

PATTERN = os.environ.get("PATTERN", "*:%d")
PATTERNS, KEYS, MIXED = int(os.environ.get("PATTERNS", 1000)), int(os.environ.get("KEYS", 10000)), os.environ.get("MIXED")


def story():
    fleet, new = lib.Fleet(), lib._binary
    lib._binary = os.environ["LAST_SPOTKV"] if MIXED else new
    fleet.spot(range(1, 8))
    fleet.found(1)
    lib._binary = new
    if MIXED:
        voters = fleet.voters("k")
        for name in sorted(fleet.address, key=lambda name: name in voters)[1:]:
            fleet.kill(name)
            fleet.restart(name)
            time.sleep(1)
    client = fleet.gateway()
    lib.need(client.insist("CONFIG", "SET", "notify-keyspace-events", "KE$") == "OK", "events cannot be turned on")
    listener, heard, others = lib.Client(client.port, timeout=200), [], []
    for first in range(0, PATTERNS, 1000):
        others.append(other := lib.Client(lib.free_port()))
        fleet.start(f"gateway{first}", "gateway", "--listen", f"127.0.0.1:{other.port}", "--seed", fleet.addresses(fleet.awake()))
        other.insist("GET", "nothing")
        lib.need(isinstance(other("PSUBSCRIBE", *[PATTERN % i for i in range(first, min(first + 1000, PATTERNS))]), list), "PSUBSCRIBE failed")
    lib.need(isinstance(listener("SUBSCRIBE", "__keyevent@0__:set"), list), "SUBSCRIBE failed")

    def listen():
        try:
            while True:
                heard.append(listener._read()[2])
        except OSError:
            pass
    thread = threading.Thread(target=listen, daemon=True)
    thread.start()
    lot = 100 if lib.CONTROL else KEYS
    for first in range(0, KEYS, lot):
        lib.need(lib.within(20, lambda: len(heard) >= first, pause=0.01), "a small lot was not heard")
        lib.need(client("MSET", *[word for i in range(first, first + lot) for word in (f"session:{i:064x}", 1)]) == "OK", "MSET failed")
    lib.need(client("SET", "later", 1) == "OK", "SET failed")
    count = -1
    while count < len(heard) <= KEYS and thread.is_alive():
        count = len(heard)
        lib.within(45, lambda: len(heard) > count)
    finding = f"at format {lib.format_of(client)}, {len(heard)} of {KEYS + 1} events came"
    lib.expect(len(heard) == KEYS + 1 or not thread.is_alive(), finding + ", then none for 45 s, and the listener is still connected")
    return finding


lib.check(story)
