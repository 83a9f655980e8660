#!/usr/bin/env python3
"""A cluster is retired by the first command of a planned cut-over. 5 s later a new client sends HELLO.

Right: the cluster does not call itself master. CONTROL=1 sends ROLE first, which makes the gateway look.
"""
from feeds import *


def story():
    fleet, client = small_cluster(2, nodes=5)
    feed = Feed(fleet)
    feed.ship()
    feed.await_base()
    need((done := fleet.command("backup", "--to", feed.place, "--cut-over")).returncode == 0, done.stderr)
    time.sleep(5)
    if CONTROL:
        client("ROLE")
    hello = Client(client.port, patient=True)("HELLO")
    expect(hello[hello.index(b"role") + 1] != b"master", "HELLO says master")
    return "HELLO says slave"


check(story)
