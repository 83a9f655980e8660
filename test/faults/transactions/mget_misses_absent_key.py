#!/usr/bin/env python3
"""One client takes a lease with `MSET lease 1 state held`, and gives it back with `MULTI; DEL lease; SET state free; EXEC`. The two keys are in different shards.

Others read both with MGET, and some write unrelated keys of the lease's shard. There is no fault.
Right: MGET is atomic, so it never says that the state is `held` while there is no lease.
The control gives the lease back by overwriting it, in place of deleting it.
"""
import collections
from lib import *

SECONDS = 15


def story():
    fleet, client = small_cluster(4)
    need(within(20, lambda: client("MSET", "a", 1, "b", 2) == "OK"), "the cluster has no commands across tags")
    here, there = fleet.key_of_each_shard(4)[:2]
    lease, state = f"{{{here}}}lease", f"{{{there}}}state"
    give_back = [("MULTI",), ("SET", lease, 0) if CONTROL else ("DEL", lease), ("SET", state, "free"), ("EXEC",)]
    need(isinstance(client.pipeline(give_back)[-1], list), "the first transaction failed")
    unrelated = lambda: ("INCR", f"{{{here}}}counter{random.randrange(100)}")
    with Load(client.port, [("MGET", lease, state)] * 4, pause=0) as reads, Load(client.port, [unrelated] * 3, pause=0):
        end = time.monotonic() + SECONDS
        while time.monotonic() < end:
            client("MSET", lease, 1, state, "held")
            client.pipeline(give_back)
    seen = collections.Counter(tuple(reply) for _, _, reply in reads.calls if not isinstance(reply, Err))
    need(sum(seen.values()) > 100, "too few reads were answered")
    torn = {reply: n for reply, n in seen.items() if (reply[0] == b"1") != (reply[1] == b"held")}
    expect(not torn, f"of {sum(seen.values())} MGETs, some gave a pair that never held together: {torn}")
    return f"all {sum(seen.values())} MGETs gave a pair that held together"


check(story)
