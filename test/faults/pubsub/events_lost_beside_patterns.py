#!/usr/bin/env python3
"""One client listens to __keyevent@0__:set. Another has 1,000 patterns for the events of other keys. There is no fault.

A third sends pipelines of plain SETs, and then one MSET of 3,000 keys. A shard's events are far under the 4 MiB that may be dropped.
Right: the listener gets each key's event, or its connection is closed, or a node logs that events were dropped.
Control: nobody has a pattern.
"""
import glob
from lib import *

PATTERNS = 0 if CONTROL else int(os.environ.get("PATTERNS", 1000))


def story():
    fleet, client = small_cluster(4)
    need(client.insist("CONFIG", "SET", "notify-keyspace-events", "KEA") == "OK", "events cannot be turned on")
    listener, bystander, heard, closed = Client(client.port, timeout=200), Client(client.port, timeout=60), set(), []
    need(listener("SUBSCRIBE", "__keyevent@0__:set")[2] == 1, "SUBSCRIBE failed")
    if PATTERNS:
        need(bystander("PSUBSCRIBE", *[f"__keyspace@0__:order:{i}:*" for i in range(PATTERNS)])[2] == 1, "PSUBSCRIBE failed")
        for _ in range(PATTERNS - 1):
            bystander._read()

    def listen():
        try:
            while True:
                heard.add(listener._read()[2].decode())
        except OSError as e:
            closed.append(e)
    threading.Thread(target=listen, daemon=True).start()

    piped, at_once = [f"cart:{i}" for i in range(30000)], [f"{{menu}}:{i}" for i in range(3000)]
    for first in range(0, len(piped), 10000):
        replies = client.pipeline([("SET", key, 1) for key in piped[first:first + 10000]])
        need(set(replies) == {"OK"}, f"a pipeline got {set(replies)}")
        time.sleep(2)
    need(client("MSET", *[word for key in at_once for word in (key, 1)]) == "OK", "MSET failed")
    time.sleep(2)
    last = save(client, {f"last:{i}": 1 for i in range(50)})
    need(within(30, lambda: closed or heard >= set(last)), "the events of later writes did not come")
    time.sleep(6)
    if closed:
        return "the listener was disconnected"
    lost = [len(set(keys) - heard) for keys in (piped, at_once)]
    logged = any("events were dropped" in open(log).read() for log in glob.glob(fleet.path("*.log")))
    expect(not any(lost) or logged, f"{lost[0]} of {len(piped)} pipelined SETs and {lost[1]} of an MSET's {len(at_once)} keys had no event, "
           "though later writes had theirs. The listener stayed connected, and no node logged a drop")
    return f"{sum(lost)} events were dropped, and that was logged" if any(lost) else "every key had its event"


check(story)
