#!/usr/bin/env python3
"""Scripts name things by TIME. Each has a key of its own with one tag, and most have a second key of some other shard. There is no fault.

Right: no two of them get the same TIME, since all run in that tag's shard.
Control: all keys have that tag.
"""
import collections
from lib import *

SCRIPT = """
local t = redis.call('TIME')
local now = t[1] .. string.format('%06d', t[2])
for _, key in ipairs(KEYS) do redis.call('SET', key, now) end
return now
"""
SECONDS = 10


def story():
    fleet, client = small_cluster(16)
    need(within(30, lambda: format_of(client) >= 8 and client("MSET", "a", 1, "b", 2) == "OK"), "the cluster has no commands across tags")
    own = lambda: f"{{shop}}:{random.randrange(10**9)}"
    other = own if CONTROL else lambda: f"user:{random.randrange(10**9)}"
    across = lambda: ("EVAL", SCRIPT, 2, own(), other())
    alone = lambda: ("EVAL", SCRIPT, 1, own())
    with Load(client.port, [across] * 6 + [alone] * 2, pause=0) as load:
        time.sleep(SECONDS)
    need(not load.errors(), f"a call failed: {load.errors()[:1]}")
    calls = [reply for _, _, reply in load.calls]
    need(len(calls) > 200, f"only {len(calls)} calls were confirmed")
    repeated = [now for now, n in collections.Counter(calls).items() if n > 1]
    expect(not repeated, f"in {len(calls)} calls, {len(repeated)} times were given more than once")
    return f"each of {len(calls)} calls had a time of its own"


check(story)
