#!/usr/bin/env python3
"""A list of 24 MB is deleted by mistake, and put back by `restore --undo`. A consumer reads the feed. There is no fault.

Right: the feed has no gap. CONTROL=1 has a list of 2 MB.
"""
from feeds import *


def story():
    fleet, client = small_cluster(2, nodes=5, memory_mb=512)
    for _ in range(2 if CONTROL else 24):
        need(isinstance(client.insist("RPUSH", "jobs", *[os.urandom(500).hex() for _ in range(1000)]), int), "a push failed")
    feed = Feed(fleet)
    feed.ship()
    feed.await_base()
    time.sleep(1)
    before = date()
    time.sleep(1)
    need(client("DEL", "jobs") == 1, "DEL failed")
    need((done := feed.restore(fleet, "--until", before, "--undo", "--match", "*")).returncode == 0, done.stderr)
    done = feed.changes("--since", before, "--until", "now", "--match", "none")
    expect(done.returncode == 0, done.stderr)
    return "the feed has no gap"


check(story)
