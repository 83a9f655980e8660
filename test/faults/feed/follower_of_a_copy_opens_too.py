#!/usr/bin/env python3
"""The second region follows a copy of the feed's place, as of a bucket that is replicated one way. Both commands of a planned cut-over are run.
Somebody then runs `import --abandon` on the first cluster.

Right: that is refused, and only the second cluster takes writes. CONTROL=1 has the second region read the place itself.
"""
from feeds import *


def copy_new_files(source, target):
    for folder, _, names in sorted(os.walk(source)):
        os.makedirs(to := os.path.join(target, os.path.relpath(folder, source)), exist_ok=True)
        for name in sorted(names, key=lambda name: (name.endswith(".json"), name)):
            if not os.path.exists(os.path.join(to, name)):
                try:
                    shutil.copy(os.path.join(folder, name), target + ".part")
                    os.rename(target + ".part", os.path.join(to, name))
                except FileNotFoundError:  # it was temporary
                    pass


def story():
    (east, first), (west, second) = small_cluster(2, nodes=5), small_cluster(2, nodes=5)
    feed = Feed(east)
    feed.ship()
    feed.await_base()
    place = feed.place if CONTROL else west.path("copy")
    copy_new_files(feed.place, place)
    west.start("follower", "import", "--seed", west.seeds, "--follow", place)
    need(within(30, lambda: "lag" in log_of(west, "follower")), "the follower does not follow")
    need((done := east.command("backup", "--to", feed.place, "--cut-over")).returncode == 0, done.stderr)
    copy_new_files(feed.place, place)
    need((done := west.command("import", "--follow", place, "--cut-over")).returncode == 0, done.stderr)
    done = east.command("import", "--abandon")
    replies = [str(client.insist("SET", "stock", 1, seconds=3))[:8] for client in (first, second)]
    expect(done.returncode == 1 and replies == ["READONLY", "OK"], f"--abandon exits with {done.returncode}, and the two clusters answer a write with {replies}")
    return f"one cluster takes writes: {done.stderr}"


check(story)
