#!/usr/bin/env python3
"""A pipeline has 12 `ZUNIONSTORE`s of 60,000 members, which take about half a second each. Another has scripts that do the same. There is no fault.

Right (gateway.md, P43, P60): each has a hold from its turn, so all are served.
MEMBERS changes the size, for a machine on which one takes under 0.4 s or over 1 s.
Control: they are sent one at a time.
"""
from lib import *

def story():
    fleet, client = small_cluster(4, nodes=5)
    client.timeout = 60
    for i in range(0, int(os.environ.get("MEMBERS", 60_000)), 10_000):
        need(client.insist("ZADD", "{z}all", *[w for n in range(i, i + 10_000) for w in (n, f"member{n}")]) == 10_000, "ZADD failed")

    def case(command):
        began = time.monotonic()
        need(not isinstance(reply := client(*command), Err), f"alone it gets {reply}")
        alone, errors = time.monotonic() - began, []
        for _ in range(3):
            time.sleep(3)
            began = time.monotonic()
            replies = [client(*command) for _ in range(12)] if CONTROL else client.pipeline([command] * 12)
            say(f"{time.monotonic() - began:.1f} s:", *[r[:1] if isinstance(r, Err) else "." for r in replies])
            errors += [r for r in replies if isinstance(r, Err)]
        expect(not errors, f"{len(errors)} of 36 that take {alone:.2f} s alone failed ({''.join(errors[:1])})")
        return f"all 36 were served, and one takes {alone:.2f} s"
    return every_case({
        "union": lambda: case(("ZUNIONSTORE", "{z}copy", 1, "{z}all")),
        "script": lambda: case(("EVAL", "return redis.call('zunionstore', KEYS[1], 1, KEYS[2])", 2, "{z}copy", "{z}all")),
    })

check(story)
