#!/usr/bin/env python3
"""The nodes' wall clocks are 10 s ahead when a feed begins, and are then set right. A second region and a live export follow the feed.

Right: each loads a base once more at most, and both go on following. CONTROL=1 has right clocks throughout.
"""
import skew
from feeds import *


def story():
    east = skew.Clocks()
    nodes = east.spot(range(1, 6))
    east.clocks(0 if CONTROL else 10, *nodes)
    east.found(2)
    client, feed, server = east.gateway(), Feed(east), Valkey(settings="appendonly no\n")
    west, west_client = small_cluster(2, nodes=5)
    save(client, {f"order:{i}": b"paid" for i in range(20)})
    time.sleep(5)
    feed.ship()
    feed.await_base()
    time.sleep(3)
    east.clocks(0, *nodes)
    time.sleep(15)
    need(abs(int(client.insist("TIME")[0]) - time.time()) < 2, "the cluster's date is not right")
    words = "export", "--seed", east.seeds, "--follow", f"redis://127.0.0.1:{server.port}"
    west.start("follower", "import", "--seed", west.seeds, "--follow", feed.place)
    east.start("export", *words)
    time.sleep(5)
    save(client, {"late": b"paid"})
    arrived = within(15, lambda: server("GET", "late"))
    done = east.spotkv(*words, "--cut-over", seconds=20) if not arrived else None
    east.kill("export")
    time.sleep(95 if arrived else 60)
    loads = log_of(east, "export").count("Loading the base"), log_of(west, "follower").count("Loading the base")
    say(log_of(east, "export")[-500:], log_of(west, "follower")[-900:], done and (done.returncode, done.stderr[-300:]))
    expect(max(loads) <= 2 and arrived, f"the export loaded a base {loads[0]} times, and {'got' if arrived else 'never got'} a later write; the follower loaded one {loads[1]} times in 100 s")
    return f"they loaded {loads} bases"


check(story, private=True)
