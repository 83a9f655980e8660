#!/usr/bin/env python3
"""A cluster is lost, and its shipper lives on. `restore --until latest` into a new cluster is killed half way, and the same command is run again.

Right: the second run writes the rest, since the moment is the same. CONTROL=1 kills the shipper with the cluster.
"""
from feeds import *


def story():
    fleet, client = small_cluster(4, nodes=5)
    for i in range(0, 8000, 200):
        need(set(client.pipeline([("SET", f"order:{n}", os.urandom(1000)) for n in range(i, i + 200)])) == {"OK"}, "a write failed")
    feed = Feed(fleet)
    feed.ship()
    feed.await_base()
    time.sleep(3)
    fleet.kill(*fleet.awake(), "gateway", *["shipper"] * CONTROL)
    other, other_client = small_cluster(2, nodes=5)
    time.sleep(5)
    words = "restore", "--seed", other.seeds, "--from", feed.place, "--until", "latest", "--rate-mb", 1
    other.start("restore", *words)
    need(within(30, lambda: other_client("DBSIZE") > 1000), "the restore does not begin")
    other.kill("restore")
    need(other_client("DBSIZE") < 8000, "the restore was too quick")
    time.sleep(2)
    again = other.spotkv(*words)
    say(log_of(other, "restore").splitlines()[0] + "\n" + again.stdout)
    expect(again.returncode == 0 and other_client("DBSIZE") == 8000, f"the second run said: {again.stderr}")
    return "the second run finished the restore"


check(story, private=True)
