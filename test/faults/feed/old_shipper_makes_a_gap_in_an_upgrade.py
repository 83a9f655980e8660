#!/usr/bin/env python3
"""A cluster of the last release has a shipper, and a client that writes across tags. Its nodes are upgraded one by one, and the shipper only a minute later.

Right: the feed has no gap, since the shards have kept every change. The old shipper may stop, and say why. CONTROL=1 upgrades the shipper first.
SPOTKV_0_10 must be release 0.10.
"""
from feeds import *


def story():
    new, lib._binary = lib._binary, os.environ.get("SPOTKV_0_10")
    need(lib._binary, "SPOTKV_0_10 must name release 0.10")
    fleet, client = small_cluster(3, nodes=5)
    feed = Feed(fleet)
    feed.ship()
    feed.await_base()
    since, lib._binary = date(), new

    def upgrade_shipper():
        fleet.kill("shipper")
        feed.ship()
    if CONTROL:
        upgrade_shipper()
    with Load(client.port, [lambda: ("MSET", f"a{random.random()}", 1, f"b{random.random()}", 1)] * 4, pause=0.002):
        for name in fleet.awake():
            fleet.send(signal.SIGUSR1, name)
            need(within(10, lambda: not fleet.running(name)), f"{name} does not stop")
            fleet.restart(name)
            time.sleep(0.5)
            need(within(30, fleet.healthy), fleet.health())
        time.sleep(45)
    say(log_of(fleet, "shipper")[-900:])
    upgrade_shipper()
    done = feed.changes("--since", since, "--until", "now", "--match", "none")
    expect(done.returncode == 0, f"changes says {done.stderr}")
    return "the feed has no gap"


check(story)
