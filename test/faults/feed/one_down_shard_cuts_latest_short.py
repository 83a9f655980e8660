#!/usr/bin/env python3
"""One shard loses its majority. The others take orders for 20 s more, which the shipper ships. Then the cluster is lost. No request spans tags.

Right: `--until latest` gives the orders of the healthy shards, or names a flag that does.
CONTROL=1 leaves the first shard up.
"""
from feeds import *


def story():
    fleet, client = small_cluster(8, nodes=12)
    feed = Feed(fleet)
    feed.ship()
    feed.await_base()
    since, voters = date(), {key: set(fleet.voters(key)) for key in fleet.key_of_each_shard(8)}
    victims = min((random.sample(sorted(some), 3) for some in [*voters.values()] * 20), key=lambda three: sum(set(three) <= some for some in voters.values()))
    healthy = [key for key, some in voters.items() if not set(victims) <= some]
    need(healthy, "no shard would stay up")
    time.sleep(2)
    fleet.kill(*victims * (not CONTROL))
    time.sleep(3)
    orders = {}
    for i in range(100):
        orders |= save(client, {f"{{{healthy[i % len(healthy)]}}}order:{i}": b"paid"})
        time.sleep(0.2)
    time.sleep(4)
    fleet.kill(*fleet.awake(), "gateway", "shipper")
    fleet.start("reader", "changes", "--from", feed.place, "--since", since)
    other, other_client = small_cluster(2, nodes=5)
    listed = log_of(fleet, "reader").count('"paid"')
    done = feed.restore(other, "--until", "latest")
    if "--partial" in done.stderr:
        done = feed.restore(other, "--until", "latest", "--partial", "--existing", "overwrite")
    got = other_client("MGET", *orders).count(b"paid")
    say(done.returncode, done.stdout, done.stderr)
    expect(got == 100, f"{len(healthy)} of 8 shards stayed up. `changes` lists {listed} of their 100 orders, and `--until latest` gave {got}, with exit {done.returncode}")
    return "the restore has every order"


check(story, private=True)
