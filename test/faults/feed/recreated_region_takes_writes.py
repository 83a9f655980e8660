#!/usr/bin/env python3
"""The first region is cut over, by force or as planned, and loses every copy of every shard. The operator brings it back, empty, with `recover`,
and runs `backup --cut-over` on it.

Right: the first cluster then refuses writes. CONTROL=1 loses no shard.
"""
from feeds import *


def once(forced):
    (east, old), (west, new) = small_cluster(1, nodes=10, founding=("--no-standbys",)), small_cluster(2, nodes=5)
    with east, west:
        save(old, {"stock": b"10"})
        feed = Feed(east)
        feed.ship()
        feed.await_base()
        west.start("follower", "import", "--seed", west.seeds, "--follow", feed.place)
        need(within(30, lambda: "lag" in log_of(west, "follower")), "the follower does not follow")
        lost = [] if CONTROL else east.voters("stock")
        if not forced:
            need((done := east.command("backup", "--to", feed.place, "--cut-over")).returncode == 0, done.stderr)
        east.kill("shipper", *lost)
        need((done := west.command("import", "--follow", feed.place, "--cut-over", "--accept-data-loss")).returncode == 0, done.stderr)
        save(new, {"stock": b"9"})
        need(CONTROL or within(60, lambda: east.command("recover", *lost, "--accept-data-loss").returncode == 0, pause=2), "recover failed")
        need(within(60, east.healthy), east.health())

        done = east.command("backup", "--to", feed.place, "--cut-over")
        reply = east.gateway().insist("SET", "stock", 5, seconds=5)
        expect(reply != "OK", f"both regions take writes after `backup --cut-over` has said: {done.stdout} {done.stderr}")
        expect(done.returncode == 0, done.stderr)
        return f"the first region answers {reply}"


check(lambda: every_case({"forced": lambda: once(True), "planned": lambda: once(False)}), private=True)
