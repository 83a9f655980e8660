#!/usr/bin/env python3
"""Two cells are founded on clocks of which half are an hour ahead and half two hours behind. All are then mended,
so that their running times are hours from the date. A backup of them is restored to a cluster on right clocks.

Right: a date comes back as it was given, from either cell, from a script across both, and after the restore. A lifetime is as long as it was given.
Control: the clocks are right all along.
"""
from lib import *
from skew import Clocks, expect_lifetimes


def look(client, keys, at, when):
    for key in keys:
        got = client.insist("PEXPIRETIME", key), client.insist("HPEXPIRETIME", "h" + key, "FIELDS", 1, "f")
        expect(got == (at, [at]), f"{when}, {key} and its hash's field expire at {got}, not {at}")


def story():
    fleet = Clocks(memory_mb=128)
    names = [f"n{i}" for i in range(1, 11)]
    fleet.clocks(0 if CONTROL else 3600, *names[:5])
    fleet.clocks(0 if CONTROL else -7200, *names[5:])
    fleet.spot(range(1, 11), pools=5)
    fleet.found(8, "--cells", 2)
    fleet.clocks(0, *names)
    time.sleep(10)
    client, keys, at = fleet.gateway(), fleet.key_of_each_shard(8), int(time.time() * 1000) + 600_123
    for key in keys:
        need(client.insist("SET", key, "v", "PXAT", at) == "OK" and client.insist("HSET", "h" + key, "f", "v") == 1, "SET failed")
        need(client.insist("HPEXPIREAT", "h" + key, at, "FIELDS", 1, "f") == [1], "HPEXPIREAT failed")
    look(client, keys, at, "at once")
    got = client.insist("EVAL", "local t = {} for i, k in ipairs(KEYS) do t[i] = redis.call('PEXPIRETIME', k) end return t", len(keys), *keys)
    expect(got == [at] * len(keys), f"a script across the cells reads {got}, not {at}")
    locks = ["{%s}lock" % key for key in keys]
    script = "for _, k in ipairs(KEYS) do redis.call('SET', k, 'x', 'PX', 3000) end"
    expect_lifetimes(client, locks, 3, lambda: client.insist("EVAL", script, len(locks), *locks), "after a script across the cells")

    need((done := fleet.command("backup", "--to", backup := fleet.path("backup"))).returncode == 0, f"the backup failed: {done.stderr}")
    fleet.kill(*fleet.processes)
    fleet, client = small_cluster(4, nodes=5, memory_mb=128)
    need((done := fleet.command("restore", "--from", backup)).returncode == 0, f"the restore failed: {done.stderr}")
    look(client, keys, at, "after the restore")
    return "every date came back as it was given"


check(story)
