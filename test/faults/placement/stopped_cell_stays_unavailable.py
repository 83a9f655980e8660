#!/usr/bin/env python3
"""A fleet of two founded cells shrinks: every machine of one gets SIGTERM, hands its replicas to the other cell, and exits.

Right (P141, P142): the status counts the real shards, all healthy, and `wait` returns.
Control: the same machines get a cloud's notice, so they run on for some seconds after they are empty.
"""
from cells import *

SHARDS = 48


def story():
    m = Cells(SHARDS, founding=(), each=2, cells=2)
    going, saved = m.cell(1), some_keys(m)
    time.sleep(6)
    if CONTROL:
        m.reclaim(going, 30)
    else:
        m.send(signal.SIGTERM, *going)
    need(within(45, lambda: not any(map(m.running, going))), "the machines did not end")
    time.sleep(20)
    expect_saved(m.client(), saved, 5, "after the machines ended")
    waited, shards = m.command("wait", "--timeout", "25s"), m.status()["shards"]
    expect(waited.returncode == 0 and shards["total"] == SHARDS,
           f"every key is served, but 45 s later the status counts {shards['total']} of {SHARDS} shards, "
           f"{shards['unavailable']} unavailable, and `wait` exits with {waited.returncode}")
    return "the status counts the real shards, and `wait` returns"


check(story, private=True)
