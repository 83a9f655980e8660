#!/usr/bin/env python3
"""A key gets a lifetime of 1 s. Three, four or all five of its shard's voters are then paused for 4 s, its leader among them.
A GET is sent 3.5 s into the pause. Every clock is right.

Right: the GET gives nil, since it was sent 2.5 s after the key's end.
Control: two voters are paused.
"""
from lib import *


def story():
    fleet, client = small_cluster(1, nodes=5)
    served, sizes = [], (2, 2) if CONTROL else (3, 4, 5) * 2
    for size in sizes:
        paused, replies = fleet.voters("session")[:size], []
        need(client.insist("SET", "session", "alive", "PX", 1000) == "OK", "SET failed")
        fleet.freeze(*paused)
        time.sleep(3.5)
        (reader := threading.Thread(target=lambda: replies.append(client.insist("GET", "session")))).start()
        time.sleep(0.5)
        fleet.wake(*paused)
        reader.join()
        need(not isinstance(replies[0], Err), f"GET gives {replies[0]}")
        served += [size] * (replies[0] is not None)
        time.sleep(2)
    expect(not served, f"{len(served)} of {len(sizes)} GETs gave a key 2.5 s after its end, with {served} voters paused")
    return f"all {len(sizes)} GETs gave nil"


check(story)
