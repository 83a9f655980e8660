#!/usr/bin/env python3
"""After a planned cut-over, a shipper is started on the first region with a new place, as for its next feed. Later someone runs `import --abandon` there.

Right: that fails, since the second region has taken over, so only one region takes writes.
FORCED=1 has a forced cut-over. EXPORT=1 runs `export --follow` in place of the shipper, to look at the old keys. CONTROL=1 runs neither.
"""
from feeds import *


def story():
    (east, client), (west, west_client) = small_cluster(2, nodes=5), small_cluster(2, nodes=5)
    save(client, {"order": b"placed"})
    feed = Feed(east)
    feed.ship()
    feed.await_base()
    follow = "import", "--seed", west.seeds, "--follow", feed.place
    west.start("follower", *follow)
    need(within(30, lambda: "lag" in log_of(west, "follower")), log_of(west, "follower")[-300:])
    forced = ["--accept-data-loss"] * bool(os.environ.get("FORCED"))
    need(forced or (done := east.command("backup", "--to", feed.place, "--cut-over")).returncode == 0, "the first command failed")
    need((done := west.spotkv(*follow, "--cut-over", *forced)).returncode == 0, done.stderr)
    need(within(30, lambda: not east.running("shipper")), "the shipper does not exit")
    save(west_client, {"order": b"paid"})
    if not CONTROL:
        if os.environ.get("EXPORT"):
            east.start("next", "export", "--seed", east.seeds, "--follow", f"redis://127.0.0.1:{Valkey().port}", XDG_CACHE_HOME=east.path("cache"))
        else:
            Feed(east, "next").ship(name="next")
        within(20, lambda: not east.running("next"))
        say(log_of(east, "next")[-400:])
    done = east.command("import", "--abandon")
    say(done.returncode, done.stdout, done.stderr)
    read, writes = client("GET", "order"), (client("SET", "other", 1), west_client("SET", "other", 2))
    expect(writes != ("OK", "OK"), f"`--abandon` exited with {done.returncode}, and both regions take writes. The order is paid in the second, and {read} in the first")
    return "only the second region takes writes"


check(story, private=True)
