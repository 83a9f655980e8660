#!/usr/bin/env python3
"""One client writes n to the key of shard n % 16, and awaits each reply. The shipper is killed, and `--until latest` is restored. That is done five times.

Right: each restore has 16 numbers in a row.
"""
from feeds import *


def story():
    fleet, client = small_cluster(16, nodes=5)
    other, other_client = small_cluster(2, nodes=5)
    feed, keys = Feed(fleet), list(fleet.key_of_each_shard(16))
    feed.ship()
    feed.await_base()
    n = 0
    for turn in range(5):
        end = time.monotonic() + (8 if turn else 3) + random.random()
        while time.monotonic() < end:
            need(client("SET", keys[n % 16], n) == "OK", "a write failed")
            n += 1
        fleet.kill("shipper")
        done = feed.restore(other, "--until", "latest", "--existing", "overwrite")
        need(done.returncode == 0, done.stderr)
        got = sorted(int(other_client.insist("GET", key)) for key in keys)
        missing = [write + 16 for write in got if write + 16 < got[-1]]
        expect(not missing, f"a restore has write {got[-1]}, and lacks {missing}")
        feed.ship()
    return "all were moments"


check(story, private=True)
