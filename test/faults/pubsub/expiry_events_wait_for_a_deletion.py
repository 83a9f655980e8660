#!/usr/bin/env python3
"""`notify-keyspace-events Ex` is on from the start. Ten keys expire a second, in the shard of a set of 1,000,000 members. That set is deleted.

Right: each `expired` event comes within about 0.2 s of its key's time. The check allows 1 s.
Control: the set stays. MEMBERS changes its size, and HOW=expire gives it a lifetime in place of the DEL."""
import contextlib

import lib
from lib import *

E = os.environ.get
MEMBERS = int(E("MEMBERS", 1_000_000))


def story():
    lib._environment["GOMAXPROCS"] = "2"
    fleet, client = small_cluster(4, nodes=5, memory_mb=512)
    need(client.insist("CONFIG", "SET", "notify-keyspace-events", "Ex") == "OK", "CONFIG SET failed")
    for first in range(0, MEMBERS, 5000):
        need(not isinstance(reply := client.insist("SADD", "{city}seen", *range(first, first + 5000)), Err), f"SADD gave {reply}")
    listener, heard = Client(client.port, timeout=120), {}
    need(listener("SUBSCRIBE", "__keyevent@0__:expired")[2] == 1, "SUBSCRIBE failed")

    def listen():
        with contextlib.suppress(OSError):
            while True:
                key = listener._read()[2]
                heard[key] = time.time()
    threading.Thread(target=listen, daemon=True).start()
    time.sleep(3)
    began = time.time()
    due = {b"{city}order:%d" % i: began + 2 + i / 10 for i in range(100)}
    need(set(client.pipeline([("SET", key, "open", "PXAT", int(at * 1000)) for key, at in due.items()])) == {"OK"}, "SET failed")
    time.sleep(began + 4 - time.time())
    if not CONTROL:
        need((client("PEXPIRE", "{city}seen", 1) if E("HOW") == "expire" else client("DEL", "{city}seen")) == 1, "the set did not go")
    expect(within(100, lambda: all(key in heard for key in due)), f"{sum(key not in heard for key in due)} of {len(due)} events had not come after 100 s")
    late = [heard[key] - at for key, at in due.items()]
    finding = f"{sum(x > 1 for x in late)} of {len(late)} events came over 1 s late, and the latest by {max(late):.2f} s"
    expect(max(late) < 1, finding)
    return finding


check(story)
