#!/usr/bin/env python3
"""The first command of a planned cut-over dies just after it has stopped the writes, and no other shipper runs. The operator follows the second
command's advice, and opens the second region with `--accept-data-loss`. Somebody then runs `import --abandon --follow PLACE` on the first.

Right: that fails, as docs/regions.md says, and only the second region takes writes. CONTROL=1 lets the first command finish.
"""
from feeds import *


def story():
    (east, first), (west, second) = small_cluster(2, nodes=5), small_cluster(2, nodes=5)
    feed = Feed(east)
    feed.ship()
    feed.await_base()
    follow = "import", "--seed", west.seeds, "--follow", feed.place
    west.start("follower", *follow)
    need(within(30, lambda: "lag" in log_of(west, "follower")), "the follower does not follow")
    east.kill("shipper")
    need(first.pipeline([("SET", f"backlog:{i}", os.urandom(100_000)) for i in range(300)]) == ["OK"] * 300, "a write failed")
    east.start("cut", "backup", "--seed", east.seeds, "--to", feed.place, "--cut-over")
    probes = [("SET", f"probe:{i}", 1) for i in range(12)]
    need(within(20, lambda: all(str(reply).startswith("READONLY") for reply in first.pipeline(probes)), pause=0), "the writes do not stop")
    if CONTROL:
        within(30, lambda: not east.running("cut"))
    east.kill("cut")
    need((done := west.spotkv(*follow, "--cut-over", "--accept-data-loss")).returncode == 0, done.stderr)
    done = east.command("import", "--abandon", "--follow", feed.place)
    replies = [str(client.insist("SET", "stock", 1, seconds=3))[:8] for client in (first, second)]
    expect(done.returncode == 1 and replies == ["READONLY", "OK"], f"--abandon exits with {done.returncode} ({done.stdout}), and the two clusters answer a write with {replies}")
    return f"one cluster takes writes: {done.stderr}"


check(story)
