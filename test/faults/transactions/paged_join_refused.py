#!/usr/bin/env python3
"""A script pages through one set with SSCAN, and looks each member up in a set of another shard. The two have 10 MB together. No fault.
With WHOLE=1 it uses SMEMBERS, and they have 8 MB together.

Right: it is not told that it exceeds the limit of 12 MiB.
Control: the sets have 5 MB together.
"""
from lib import *

WHOLE = os.environ.get("WHOLE")
PAGED = """local n, cursor = 0, '0' repeat local page = redis.call('sscan', KEYS[1], cursor, 'count', 1000) cursor = page[1]
for _, m in ipairs(page[2]) do n = n + redis.call('sismember', KEYS[2], m) end until cursor == '0' return n"""
AT_ONCE = "local n = 0 for _, m in ipairs(redis.call('smembers', KEYS[1])) do n = n + redis.call('sismember', KEYS[2], m) end return n"


def story():
    fleet, client = small_cluster(8, nodes=5, memory_mb=512)
    a, b = fleet.key_of_each_shard(8)[:2]
    replies = []
    for length, count in ((1000, 4000), (2000, 2000)) if WHOLE else ((1000, 5000), (500, 10000)):
        count = 2_500_000 // length if CONTROL else count
        members = [(b"%d-" % i).ljust(length, b"x") for i in range(count)]
        for key in a, b:
            client.insist("DEL", key)
            for i in range(0, count, 500):
                need(not isinstance(client.insist("SADD", key, *members[i:i + 500]), Err), "filling failed")
        for _ in range(3):
            began = time.monotonic()
            replies.append(reply := client("EVAL_RO", AT_ONCE if WHOLE else PAGED, 2, a, b))
            say(f"2 x {count} members of {length} bytes: {str(reply):.90} in {time.monotonic() - began:.1f} s")
            expect(isinstance(reply, Err) or reply == count, f"it counted {reply}")
    errors = [r for r in replies if isinstance(r, Err)]
    expect(not errors, f"{len(errors)} of {len(replies)} calls failed: {errors[:1]}")
    return f"all {len(replies)} calls were served"


check(story)
