#!/usr/bin/env python3
"""Both regions run release 0.10, but for the first one's shipper and commands. Both commands of a planned cut-over are run.
Somebody then runs `import --abandon` on the first cluster.

Right: that is refused, and only the second cluster takes writes. CONTROL=1 gives the second region the new commands too.
"""
from feeds import *

OLD, NEW = os.environ["SPOTKV_0_10"], lib._binary


def story():
    lib._binary = OLD
    (east, first), (west, second) = small_cluster(2, nodes=5), small_cluster(2, nodes=5)
    lib._binary = NEW
    feed = Feed(east)
    feed.ship()
    feed.await_base()
    lib._binary = NEW if CONTROL else OLD
    west.start("follower", "import", "--seed", west.seeds, "--follow", feed.place)
    need(within(30, lambda: "lag" in log_of(west, "follower")), "the follower does not follow")
    lib._binary = NEW
    need((done := east.command("backup", "--to", feed.place, "--cut-over")).returncode == 0, done.stderr)
    lib._binary = NEW if CONTROL else OLD
    need((done := west.command("import", "--follow", feed.place, "--cut-over")).returncode == 0, done.stderr)
    lib._binary = NEW
    done = east.command("import", "--abandon")
    replies = [str(client.insist("SET", "stock", 1, seconds=3))[:8] for client in (first, second)]
    expect(done.returncode == 1 and replies == ["READONLY", "OK"], f"--abandon exits with {done.returncode}, and the two clusters answer a write with {replies}")
    return f"one cluster takes writes: {done.stderr}"


check(story)
