#!/usr/bin/env python3
"""A worker takes two jobs of a stream, and dies. The stream is deleted by mistake, and put back by `restore --undo`. There is no other fault.

Right: XINFO CONSUMERS shows the dead worker as idle, so a reaper that goes by that hands its jobs on. CONTROL=1 has the worker take its jobs before the base.
"""
from feeds import *


def story():
    fleet, client = small_cluster(2, nodes=5)
    client.pipeline([("XADD", "jobs", "*", "job", "x" * 100)] * 100 + [("XGROUP", "CREATE", "jobs", "workers", 0)])
    take = lambda: need(client("XREADGROUP", "GROUP", "workers", "dead", "COUNT", 2, "STREAMS", "jobs", ">"), "no job")
    if CONTROL:
        take()
    feed = Feed(fleet)
    feed.ship()
    feed.await_base()
    if not CONTROL:
        take()
    time.sleep(1)
    before = date()
    time.sleep(1)
    need(client("DEL", "jobs") == 1, "DEL failed")
    need((done := feed.restore(fleet, "--until", before, "--undo", "--match", "*")).returncode == 0, done.stderr)
    time.sleep(10)
    (consumer,) = client("XINFO", "CONSUMERS", "jobs", "workers")
    seen = client("XINFO", "STREAM", "jobs", "FULL")[-1][0][-1][0][3]
    expect(consumer[5] >= 10_000, f"10 s after the undo the dead worker is {consumer}, and was last seen at {date(seen / 1000)}")
    return f"the dead worker has been idle for {consumer[5]} ms"


check(story, private=True)
