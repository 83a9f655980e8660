#!/usr/bin/env python3
"""A calm cluster whose nodes each lead 100 shards, as in the brief. 1,000 keys expire a second, with `notify-keyspace-events Ex` on from the start.

Right: each `expired` event comes within about 0.2 s of its key's time. The check allows 0.4 s, for nine events in ten.
Control: the same nodes and the same load, on 24 shards.
SHARDS (600) and RATE (1,000) change the size."""
import contextlib

import lib
from lib import *

SHARDS = 24 if CONTROL else int(os.environ.get("SHARDS", 600))
RATE, SECONDS, LIFE = int(os.environ.get("RATE", 1000)), 12, 14


def story():
    lib._environment["GOMAXPROCS"] = "2"
    fleet, client = small_cluster(SHARDS)
    need(client.insist("CONFIG", "SET", "notify-keyspace-events", "Ex") == "OK", "CONFIG SET failed")
    listener, heard, due = Client(client.port, timeout=60), {}, {}
    need(listener("SUBSCRIBE", "__keyevent@0__:expired")[2] == 1, "SUBSCRIBE failed")

    def listen():
        with contextlib.suppress(OSError):
            while True:
                key = listener._read()[2]
                heard[key] = time.time()
    threading.Thread(target=listen, daemon=True).start()
    time.sleep(3)
    client("CLIENT", "SETNAME", "unordered")
    first = time.time() + LIFE
    for batch in range(RATE * SECONDS // 100):  # all writes are over before the first key expires
        keys = {b"order:%d" % i: first + i / RATE for i in range(100 * batch, 100 * batch + 100)}
        replies = client.pipeline([("SET", key, "open", "PXAT", int(at * 1000)) for key, at in keys.items()])
        due.update({key: at for (key, at), reply in zip(keys.items(), replies) if reply == "OK"})
    need(time.time() < first and len(due) > RATE * SECONDS * 0.9, "the writes were too slow")
    time.sleep(first + SECONDS - time.time())
    expect(within(30, lambda: all(key in heard for key in due)), "some events never came")
    late = sorted(heard[key] - at for key, at in due.items())
    p50, p90 = late[len(late) // 2], late[len(late) * 9 // 10]
    finding = f"on {SHARDS} shards, {sum(x > 0.2 for x in late)} of {len(late)} events came over 0.2 s late: median {p50:.2f} s, p90 {p90:.2f} s, most {late[-1]:.2f} s"
    expect(p90 < 0.4, finding)
    return finding


check(story)
