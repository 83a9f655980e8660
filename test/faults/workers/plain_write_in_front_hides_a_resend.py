#!/usr/bin/env python3
"""A client with a timeout of 1.5 s sends a plain SET and a patient INCR of one shard into a stall. It closes, and 0.2 s later sends both again to the same gateway.

Right (docs/gateway.md, Resends): the patient write may have applied, and its client waited over 0.4 s. So its resend gets UNKNOWN, and it counts once.
Control: the INCR is the first of the two."""
from lib import *


def story():
    fleet, client = small_cluster(1, nodes=5)
    counts = []
    for trial in range(3):
        pipeline = [("SET", "last-order", trial), ("INCR", f"rq:orders:{trial}")][::-1 if CONTROL else 1]
        save(client, {"last-order": "none"})
        stalled = fleet.voters("last-order")[2:]
        fleet.freeze(*stalled)
        need(Client(client.port, timeout=1.5, patient=True).pipeline(pipeline)[0].startswith("LOST"), "the pipeline was answered")
        time.sleep(0.2)
        threading.Timer(0.2, fleet.wake, stalled).start()
        say(Client(client.port, patient=True).pipeline(pipeline))
        time.sleep(1)
        need(within(30, fleet.healthy), "the cluster did not heal")
        counts.append(int(client.insist("GET", f"rq:orders:{trial}") or 0))
    need(any(counts), "no write of a stall has applied")
    expect(2 not in counts, f"the counters are at {counts}")
    return f"the counters are at {counts}"


check(story)
