#!/usr/bin/env python3
"""A planned cut-over is called off after its first command. The operator first copies the shut cluster to a Valkey by `export --follow`, and then runs `import --abandon`.
The first region confirms an order. Later the second command of the cut-over is run.

Right: that fails, since the cut-over was called off. CONTROL=1 runs `--abandon` first.
"""
from feeds import *


def story():
    (east, client), (west, west_client) = small_cluster(2, nodes=5), small_cluster(2, nodes=5)
    feed = Feed(east)
    feed.ship()
    feed.await_base()
    follow = "import", "--seed", west.seeds, "--follow", feed.place
    west.start("follower", *follow)
    need(within(30, lambda: "lag" in log_of(west, "follower")), log_of(west, "follower")[-300:])
    need((done := east.command("backup", "--to", feed.place, "--cut-over")).returncode == 0, done.stderr)
    need(within(30, lambda: not east.running("shipper")), "the shipper does not exit")

    def new_feed():
        east.start("next", "export", "--seed", east.seeds, "--follow", f"redis://127.0.0.1:{Valkey().port}", XDG_CACHE_HOME=east.path("cache"))
        within(8, lambda: not east.running("next"))

    def abandon():
        need((done := east.command("import", "--abandon")).returncode == 0, done.stderr)
    for step in (abandon, new_feed) if CONTROL else (new_feed, abandon):
        step()
    save(client, {"order": b"paid"})
    done = west.spotkv(*follow, "--cut-over")
    expect(done.returncode != 0, f"the second region said '{done.stdout.splitlines()[0] if done.stdout else ''}', and has {west_client('GET', 'order')} for the order. "
           f"The first answers a write with {client('SET', 'other', 1)}")
    return "the cut-over was refused"


check(story, private=True)
