"""Clients count on RQ's keys: alone, in pipelines that alternate reads and writes, and in transactions across tags. Three of five nodes stand still for STALL (200) s.

Right: no client gets an error, and every reply is the next number. CONTROL=1 pauses nothing.
OLD=nodes or OLD=gateway runs those at the last release (LAST_SPOTKV), with a stall of 10 s."""
import os
import threading
import time

import lib
from lib import CONTROL, Client, Fleet, check, expect, need, within

OLD = os.environ.get("OLD")
STALL = float(os.environ.get("STALL", 10 if OLD else 200))


def alone(own, key, n):
    return own("INCR", key), n + 1


def in_a_pipeline(own, key, n):
    return own.pipeline([("GET", key), ("INCR", key), ("GET", key), ("DECR", key), ("GET", key), ("INCR", key)]), [b"%d" % n, n + 1, b"%d" % (n + 1), n, b"%d" % n, n + 1]


def across_tags(own, key, n):
    return own.pipeline([("MULTI",), *[("INCR", f"{key}:{i}") for i in range(3)], ("EXEC",)])[-1], [n + 1] * 3


def story():
    new, old = lib._binary, os.environ.get("LAST_SPOTKV")
    lib._binary = old if OLD == "nodes" else new
    fleet = Fleet()
    fleet.spot(range(1, 6))
    fleet.found(8)
    lib._binary = old if OLD == "gateway" else new
    client = fleet.gateway()
    counts, wrong, done = {}, [], threading.Event()

    def count(key, step):
        own = Client(client.port, timeout=STALL + 60, patient=True)
        own("CLIENT", "SETINFO", "LIB-NAME", "redis-py")  # for a gateway of release 0.9
        while not done.is_set():
            got, want = step(own, key, counts[key])
            if got != want:
                return wrong.append(f"{key} got {got!r:.80}, not {want!r:.40}")
            counts[key] += 1
            time.sleep(0.01)
    for step in alone, in_a_pipeline, across_tags:
        for i in range(4):
            key = f"rq:{step.__name__}:{i}"
            need(client.insist("SET", key, 0) == "OK", "the cluster does not serve")
            counts[key] = 0
            threading.Thread(target=count, args=(key, step), daemon=True).start()
    need(within(20, lambda: min(counts.values()) > 20), f"the clients do not run: {wrong}")
    away = [] if CONTROL else ["n3", "n4", "n5"]
    fleet.freeze(*away)
    time.sleep(1 if CONTROL else STALL)
    before = dict(counts)
    fleet.wake(*away)
    went_on = within(40, lambda: wrong or all(counts[key] > before[key] + 20 for key in counts))
    done.set()
    expect(went_on and not wrong, f"{len(wrong)} of {len(counts)} clients failed, and {sum(counts[key] == before[key] for key in counts)} stand still: {wrong[:2]}")
    return f"all {len(counts)} clients counted on after a stall of {STALL:.0f} s"


check(story)
