#!/usr/bin/env python3
"""Eight clients run scripts that each declare a key of their own, and push TIME onto one list that none declares.

Right: the times in the list rise, as they do on Valkey.
Control: they declare the list too.
"""
from lib import *

SCRIPT = "local t = redis.call('TIME') return redis.call('RPUSH', 'times', string.format('%d%06d', t[1], t[2]))"


def story():
    fleet, client = small_cluster(8, memory_mb=128)

    def push(user):
        own, keys = Client(client.port), [f"own{user}"] + ["times"] * bool(CONTROL)
        for _ in range(100):
            own("EVAL", SCRIPT, len(keys), *keys)

    users = [threading.Thread(target=push, args=(i,), daemon=True) for i in range(8)]
    for user in users:
        user.start()
    for user in users:
        user.join()
    times = client.insist("LRANGE", "times", 0, -1)
    need(not isinstance(times, Err) and len(times) > 400, "too few scripts ran")
    wrong = sum(later <= earlier for earlier, later in zip(times, times[1:]))
    expect(not wrong, f"TIME did not rise in {wrong} of {len(times)} scripts")
    return f"TIME rose in all {len(times)} scripts"


check(story)
