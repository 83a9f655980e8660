#!/usr/bin/env python3
"""A stream is capped by XADD MAXLEN at as many entries as fit in its 128 MiB. The first region takes such writes. A second region follows it. There is no fault.

Right: the follower keeps up, and a planned cut-over gives it the stream. CONTROL=1 caps the stream one entry lower.
"""
from feeds import *

VALUE = "x" * 1_000_000


def story():
    (east, client), (west, west_client) = small_cluster(2, nodes=5, memory_mb=1024), small_cluster(2, nodes=5, memory_mb=1024)
    while not isinstance(reply := client("XADD", "events", "*", "f", VALUE), Err) or not reply.startswith("ERR"):
        pass
    cap = client.insist("XLEN", "events") - CONTROL
    client.insist("XTRIM", "events", "MAXLEN", cap)
    feed = Feed(east)
    feed.ship("--rate-mb", 0)
    feed.await_base()
    follow = "import", "--seed", west.seeds, "--follow", feed.place
    west.start("follower", *follow)
    need(within(90, lambda: "lag" in log_of(west, "follower")), log_of(west, "follower")[-300:])
    for _ in range(3):
        need(not isinstance(last := client("XADD", "events", "MAXLEN", cap, "*", "f", VALUE), Err), f"the first region refuses: {last}")
    within(8, lambda: not west.running("follower"))
    say(log_of(west, "follower")[-400:])
    need((done := east.command("backup", "--to", feed.place, "--cut-over")).returncode == 0, done.stderr)
    done = west.spotkv(*follow, "--cut-over")
    forced = done.returncode and west.spotkv(*follow, "--cut-over", "--accept-data-loss")
    expect(done.returncode == 0, f"neither region takes writes. The cut-over says {done.stderr[-250:]}, and with --accept-data-loss exits with {forced and forced.returncode}")
    expect(west_client.insist("XREVRANGE", "events", "+", "-", "COUNT", 1)[0][0] == last, "the second region lacks the last entry")
    return f"the second region has the stream of {cap} entries"


check(story)
