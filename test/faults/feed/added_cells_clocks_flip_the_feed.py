#!/usr/bin/env python3
"""A cluster has grown by a second cell, whose wall clocks then fall five minutes behind. Some orders are spoilt.

Right: `changes --since` a time before that lists them all, every time, or fails. CONTROL=1 leaves the clocks alone.
"""
import skew
from feeds import *


def story():
    fleet = skew.Clocks()
    fleet.spot(range(1, 7), pools=6)
    fleet.found(8, "--cell-machines", 6)
    client, feed = fleet.gateway(), Feed(fleet)
    feed.ship()
    feed.await_base()
    added = fleet.spot(range(21, 27), pools=6)
    totals = lambda: [(cell.get("shards") or {}).get("total") for cell in fleet.status().get("cells") or []]
    need(within(90, lambda: len(counts := totals()) == 2 and (counts[1] or 0) >= 4 and fleet.healthy()), f"the cells have {totals()} shards")
    orders = save(client, {f"order:{i}": b"paid" for i in range(60)})
    time.sleep(2)
    noted = date()
    time.sleep(1)
    fleet.clocks(0 if CONTROL else -300, *added)
    time.sleep(15)
    save(client, dict.fromkeys(orders, b"spoilt"))
    runs = [feed.changes("--since", noted, "--until", "now", "--match", "order:*", seconds=25) for _ in range(8)]
    listed = [done.stdout.count("spoilt") for done in runs if done.returncode == 0]
    expect(set(listed) <= {len(orders)}, f"of {len(orders)} spoilt orders, the runs that exit with 0 list {listed}")
    return f"{len(listed)} runs list them all, and the others fail"


check(story, private=True)
