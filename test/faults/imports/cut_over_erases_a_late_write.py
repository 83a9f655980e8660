#!/usr/bin/env python3
"""The source has a hash that is too large for DUMP. A forgotten writer adds one field during `--cut-over --writes-stopped`,
which rightly fails. The operator stops that writer too, and runs it again. It needs valkey-server.

Right: the cluster has the field, and the second cut-over succeeds. CONTROL=1 sends the late write to another key."""
import concurrent.futures
import re

from following import Follower, Server
from lib import *

KEY = "other" if CONTROL else "orders"


def story():
    fleet, client = small_cluster(4, nodes=5, memory_mb=512)
    source = Server(fleet)
    for at in range(0, 30000, 1000):
        source.ask.pipeline([("HSET", "orders", i, os.urandom(1400)) for i in range(at, at + 1000)])
    follower = Follower(fleet, "--follow", source.url).start()
    follower.catch_up()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        cut = pool.submit(follower.beside, "--cut-over", "--writes-stopped")
        within(60, lambda: cut.done() or re.search(rb"cmdstat_dump:calls=[2-9]", source.ask("INFO", "commandstats")), 0.05)
        if cut.done():
            need(cut.result().returncode == 0, cut.result().stderr)
            return "the cut-over copied nothing anew"
        need(source.ask("HSET", KEY, "late", "paid") == 1, "the source refused the write")
    need(cut.result().returncode != 0, "the write came too late")
    say(cut.result().stderr)
    follower.catch_up()
    held, again = client.insist("HGET", KEY, "late"), follower.beside("--cut-over", "--writes-stopped")
    expect(held == b"paid" and again.returncode == 0,
           f"the follower has caught up, the field reads {held}, and the second cut-over exits {again.returncode}: {again.stderr[-120:]}")
    return "the field is there, and the second cut-over succeeded"


check(story)
