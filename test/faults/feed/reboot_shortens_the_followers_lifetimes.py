#!/usr/bin/env python3
"""The first region's cell reboots, and is down for about 7 s in all. Every wall clock is right, and no time daemon runs.
40 s later a client takes locks of 6 s, and a planned cut-over follows. Only the first region's nodes reboot.

Right: the second region has the locks, with about the lifetimes that they have in the first. CONTROL=1 stops the nodes with no reboot.
"""
from feeds import *


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    (east, client), (west, west_client) = small_cluster(2), small_cluster(2, nodes=5)
    feed, nodes = Feed(east), east.awake()
    feed.ship()
    feed.await_base()
    follow = "import", "--seed", west.seeds, "--follow", feed.place
    west.start("follower", *follow)
    need(within(30, lambda: "lag" in log_of(west, "follower")), "the follower does not follow")
    east.send(signal.SIGUSR1, *nodes)
    need(within(20, lambda: not east.awake()), "the nodes do not stop")
    if not CONTROL:
        reboot()
    time.sleep(5)
    for name in nodes:
        east.restart(name)
    need(within(60, east.healthy), east.health())
    time.sleep(40)
    say(log_of(west, "follower")[-200:])
    locks = [f"lock:{i}" for i in range(10)]
    sent = time.monotonic()
    need(client.pipeline([("SET", "session", 1, "EX", 1000), *[("SET", key, "ann", "NX", "EX", 6) for key in locks]]) == ["OK"] * 11, "a write failed")
    need((done := east.command("backup", "--to", feed.place, "--cut-over")).returncode == 0, done.stderr)
    need((done := west.spotkv(*follow, "--cut-over")).returncode == 0, done.stderr)
    taken = west_client.pipeline([("SET", key, "bob", "NX", "EX", 6) for key in locks]).count("OK")
    short = 1000 - west_client("PTTL", "session") / 1000 - (age := time.monotonic() - sent)
    need(age < 5.5 or short > 1, "the cut-over was too slow")
    expect(short < 1, f"every lifetime is {short:.1f} s short in the second region, and bob takes {taken} of ann's 10 locks of 6 s after {age:.1f} s, after: {done.stdout}")
    return f"lifetimes differ by {short:.2f} s"


check(story, private=True)
