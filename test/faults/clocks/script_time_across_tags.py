#!/usr/bin/env python3
"""A rate limiter names its members by TIME, as docs/scripts.md advises, and keeps a window for the user and one for the whole shop.

Signed-in callers run the script on both keys, and guests on the shop's key alone. There is no fault.
Right: no two scripts of the shop's shard get the same TIME, so its window has a member for each confirmed call (P59).
The control gives all keys one tag.
"""
import collections
from lib import *

SCRIPT = """
local t = redis.call('TIME')
local now = t[1] .. string.format('%06d', t[2])
for _, key in ipairs(KEYS) do redis.call('ZADD', key, now, now) end
return now
"""
SECONDS = 10


def story():
    fleet, client = small_cluster(16)
    need(within(20, lambda: client("MSET", "a", 1, "b", 2) == "OK"), "the cluster has no commands across tags")
    shop = "{shop}:window"
    user = lambda: f"{'{shop}' if CONTROL else ''}user:{random.randrange(1000)}:window"
    signed_in = lambda: ("EVAL", SCRIPT, 2, user(), shop)
    guest = lambda: ("EVAL", SCRIPT, 1, shop)
    with Load(client.port, [signed_in, guest, guest], pause=0) as load:
        time.sleep(SECONDS)
    need(not any(e.startswith(("UNKNOWN", "LOST")) for e in load.errors()), f"a call's outcome is unknown: {load.errors()[:1]}")
    calls = [reply for _, _, reply in load.calls if not isinstance(reply, Err)]
    need(len(calls) > 200, f"only {len(calls)} calls were confirmed: {load.errors()[:1]}")
    repeated = [now for now, n in collections.Counter(calls).items() if n > 1]
    members = client.insist("ZCARD", shop)
    expect(members == len(calls), f"{len(calls)} calls were confirmed, and the window has {members} members: "
           f"{len(repeated)} times were given more than once, such as {b''.join(repeated[:1]).decode()}")
    return f"each of {len(calls)} calls had a time of its own, and the window has them all"


check(story)
