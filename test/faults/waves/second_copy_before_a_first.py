#!/usr/bin/env python3
"""A full fleet of 15 machines loses 9, with 20 s of notice. The notices come moments apart, and the rest have room for few more copies.

Right: every shard keeps a copy, and every saved key is read. The control has twice the room.
"""
from lib import *

SHARDS = 60


def story():
    fleet = Fleet("--term-notice", "20s", "--capacity-mb", 24 if CONTROL else 12, memory_mb=64)
    fleet.spot(range(1, 16), pools=5)
    fleet.found(SHARDS, "--no-standbys")
    keys = fleet.key_of_each_shard(SHARDS)
    saved = save(fleet.gateway(), {f"{{{key}}}{i}": os.urandom(20_000) for i in range(28) for key in keys})
    time.sleep(3)
    before = [fleet.voters(key) for key in keys]
    names = sorted(set(sum(before, [])))
    doomed = max((set(random.sample(names, 9)) for _ in range(20)), key=lambda some: sum(some >= set(voters) for voters in before))
    had = [len(set(voters) - doomed) for voters in before]
    fleet.send(signal.SIGTERM, *doomed)
    need(within(35, lambda: not any(map(fleet.running, doomed))), "nodes outlived their notice")
    time.sleep(5)
    fleet.seeds = fleet.addresses(fleet.awake())
    has = [len(set(fleet.locate(key).get("voters") or []) - doomed) for key in keys]
    lost, gained = has.count(0), sum(now > max(then, 1) for then, now in zip(had, has))
    outcome = f"of {had.count(0)} shards with no voter that stays, {lost} got no copy, and {gained} shards gained a second or third"
    expect(not lost, outcome)
    expect_saved(fleet.gateway(), saved, 30, "after the wave")
    return outcome


check(story)
