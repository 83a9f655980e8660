#!/usr/bin/env python3
"""This release's `import --follow` is started on a cluster that still has nodes of the last release (LAST_SPOTKV).

Right: it follows and cuts over. Or it refuses before it changes anything, and names the upgrade. Control: the nodes are of this release."""
import lib
from following import Follower, Server
from lib import *


def story():
    new = lib._binary
    lib._binary = new if CONTROL else os.environ["LAST_SPOTKV"]
    fleet, client = small_cluster(4)
    lib._binary = new
    source = Server(fleet)
    source.ask("SET", "cart", "tea")
    follower = Follower(fleet, "--follow", source.url).start()
    need(within(30, lambda: follower.lags() or not fleet.running(follower.name)), "the follower does nothing")
    if fleet.running(follower.name):
        follower.catch_up()
        follower.cut_over()
        expect(client.insist("GET", "cart") == b"tea", "the key was not copied")
        return "it follows, and cuts over"
    reply = client.insist("SET", "own", 1, seconds=5)
    finding = f"a write gets {reply:.40}, after: {follower.said()}"
    expect(reply == "OK" and "upgrade" in follower.said().lower(), finding)
    return finding


check(story)
