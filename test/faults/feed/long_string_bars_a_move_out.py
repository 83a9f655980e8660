#!/usr/bin/env python3
"""A cluster has some small keys, and one cached page of 20 KB that lives for a day. Nothing writes. It is moved out live, as the manual says.
If the cut-over fails, the operator does as it advises, once.

Right: the cut-over succeeds, and the server has the page with its lifetime. CONTROL=1 makes the page 2 KB.
"""
from feeds import *


def story():
    fleet, client = small_cluster(2, nodes=5)
    fleet.environment["XDG_CACHE_HOME"] = fleet.path("cache")
    server = Valkey(settings="appendonly no\n")
    save(client, {f"order:{i}": b"paid" for i in range(20)})
    need(client.insist("SET", "page", "x" * (2_000 if CONTROL else 20_000), "EX", 86400) == "OK", "a write failed")
    words = "export", "--seed", fleet.seeds, "--follow", f"redis://127.0.0.1:{server.port}"
    for turn in "first", "second":
        fleet.start(turn, *words)
        need(within(60, lambda: "lag" in log_of(fleet, turn)), f"the export says {log_of(fleet, turn)[-400:]}")
        done = fleet.spotkv(*words, "--cut-over", seconds=60)
        say(done.returncode, done.stdout, done.stderr)
        if done.returncode == 0:
            break
        fleet.kill(turn)
    expect(done.returncode == 0, f"both cut-overs failed: {done.stderr[-300:]}")
    expect(80000 < server("TTL", "page") <= 86400, f"the page lives for {server('TTL', 'page')} s")
    return "the server has the page"


check(story)
