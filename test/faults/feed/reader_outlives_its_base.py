#!/usr/bin/env python3
"""A scheduled job begins with a base, and keeps up with the feed. That base is then pruned, and none of the changes that the job needs.

Right: it goes on. A reader fails only if its next changes are gone (docs/changes.md), and then says so.
"""
from feeds import *


def story():
    fleet, client = small_cluster(4)
    feed = Feed(fleet)
    feed.ship("--every", "5s", "--keep", 3)
    feed.await_base()
    consumer, slow = Consumer(feed), Consumer(feed)
    need((done := feed.changes("--since", "now", "--until", "now", "--checkpoint", slow.checkpoint)).returncode == 0, done.stderr)
    with Writers(client.port, 1):
        end = time.monotonic() + 50
        while time.monotonic() < end:
            done = consumer.catch_up()
            expect(done.returncode == 0, f"a reader that is seconds behind failed: {done.stderr[-300:]}")
    consumer.catch_up()
    expect_same(contents(client), contents(consumer.valkey), "the consumer's copy")
    done = slow.catch_up()
    expect(done.returncode == 1 and "pruned" in done.stderr, f"a reader whose changes are gone said {done.stderr[-200:]!r}")
    return "it went on, and one that fell behind was told"


check(story, private=True)
