#!/usr/bin/env python3
"""A second region ships a feed of its own while it follows the first. Writers of every type run in the first. There is no fault.

Right: a consumer of the second region's feed ends with the first one's keys, and has one line for each confirmed state of some hot keys.
CONTROL=1 reads the first region's feed.
"""
from feeds import *


def story():
    (east, client), (west, west_client) = small_cluster(4, nodes=5), small_cluster(2, nodes=5)
    feed, own = Feed(east), Feed(west)
    for one in feed, own:
        one.ship()
        one.await_base()
    consumer = Consumer(feed if CONTROL else own)
    need((done := consumer.catch_up()).returncode == 0, done.stderr)
    west.start("follower", "import", "--seed", west.seeds, "--follow", feed.place)
    need(within(30, lambda: "lag" in log_of(west, "follower")), "the follower does not follow")
    with Writers(client.port) as writers:
        time.sleep(8)
    save(client, {"last": b"1"})
    west_client.read_stale()
    need(within(60, lambda: west_client("GET", "last") == b"1"), f"the follower did not keep up: {log_of(west, 'follower')[-300:]}")
    time.sleep(3)
    expect((done := consumer.catch_up()).returncode == 0, f"`changes` said {done.stderr[-300:]}")
    expect_same(contents(client), contents(consumer.valkey), "the consumer's copy")
    wrong = sum(consumer.states[state] != 1 for state in writers.states)
    expect(not wrong, f"{wrong} of {len(writers.states)} confirmed states have no line, or several")
    return f"each of {len(writers.states)} confirmed states has one line"


check(story)
