#!/usr/bin/env python3
"""A consumer has begun with a base. A shard then loses every copy, or all but a stale one, and is recovered. Its keys are written again.

Right: `changes` stops at a gap, and with --skip-gaps gives every write that came after it.
"""
from feeds import *


def lose(stale_survivor):
    with Fleet() as fleet:
        fleet.spot(range(10))
        fleet.found(2, "--no-standbys")
        client, feed, keys = fleet.gateway(), Feed(fleet), [f"cart:{i}" for i in range(40)]
        survivor, *others = reversed(fleet.voters(keys[0]))
        if stale_survivor:
            fleet.freeze(survivor)
        for _ in range(10):
            save(client, dict.fromkeys(keys, "old"))
        feed.ship()
        feed.await_base()
        consumer = Consumer(feed)
        need((done := consumer.catch_up()).returncode == 0, done.stderr)
        fleet.kill(*others, *([] if stale_survivor else [survivor]))
        fleet.wake(survivor)
        time.sleep(5)
        need((done := fleet.command("recover", "--all-silent", "--accept-data-loss")).returncode == 0, done.stderr)
        need(within(60, fleet.healthy), fleet.health())
        time.sleep(3)
        save(client, dict.fromkeys(keys, "new"))
        done = consumer.catch_up()
        expect(done.returncode == 1 and "gap" in done.stderr, f"`changes` names no gap: {done.stderr[-200:]}")
        done = consumer.catch_up("--skip-gaps")
        expect(done.returncode == 0, f"`changes --skip-gaps` said {done.stderr[-200:]}")
        expect_same(contents(client), contents(consumer.valkey), "after writes that followed the gap, the consumer's copy")
        return "all came"


check(lambda: every_case({"recreated": lambda: lose(False), "rebuilt from a stale copy": lambda: lose(True)}), private=True)
