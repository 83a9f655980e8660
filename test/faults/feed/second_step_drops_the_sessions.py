#!/usr/bin/env python3
"""Sessions of 30 minutes are written, and shipped, while all clocks are right. The nodes' wall clocks are then stepped back by an hour, then forward by 2 s,
and the cluster is lost 15 s later. The feed is restored with `--until latest` into a cluster whose clocks are right.

Right: that has every session, or the command fails. CONTROL=1 leaves the second step out.
"""
import skew
from feeds import *


def story():
    east = skew.Clocks()
    nodes = east.spot(range(1, 6))
    east.found(2)
    client, feed = east.gateway(), Feed(east)
    west, west_client = small_cluster(2, nodes=5)
    feed.ship()
    feed.await_base()
    keys = [f"session:{i}" for i in range(50)]
    need(all(client.insist("SET", key, "ann", "EX", 1800) == "OK" for key in keys), "a write failed")
    time.sleep(3)
    east.clocks(-3600, *nodes)
    time.sleep(15)
    east.clocks(-3600 if CONTROL else -3598, *nodes)
    time.sleep(15)
    need(client.insist("EXISTS", *keys) == len(keys), "the first cluster lacks sessions")
    east.kill(*nodes, "shipper")
    done = feed.restore(west, "--until", "latest")
    has = west_client.insist("EXISTS", *keys)
    expect(done.returncode != 0 or has == len(keys), f"the restore exits with 0, and gives {has} of {len(keys)} sessions: {done.stdout.splitlines()[-1:]}")
    return f"it exits with {done.returncode}, and gives {has} sessions"


check(story)
