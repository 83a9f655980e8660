#!/usr/bin/env python3
"""Every spot machine goes at once, under checked traffic and on links too thin to copy the data. New ones come later.

Right: after 30 s of notice every shard serves reads from its anchor, and takes writes again by itself. With NOTICE=0, `recover` needs only the anchors.
SHARDS, ANCHORS, NODES and MBIT set the size."""
from market import *

lib.TIME_LIMIT = 500
POOLS = "a1", "a2", "b1", "b2", "c1", "c2"


class Anchored(Market):
    """Only spot machines have thin links."""

    def node(self, name, pool, zone, *flags, **options):
        thin = ["--link-mbit", E("MBIT", 4)] if "-od" not in pool and not self.load else []
        return super().node(name, pool, zone, *flags, *thin, **options)


def story():
    shards, notice, each = int(E("SHARDS", 300)), int(E("NOTICE", 30)), int(E("NODES", 6)) // len(POOLS)
    m = Anchored(dict.fromkeys(POOLS, each), shards, on_demand=int(E("ANCHORS", 1)), gateways=1)
    m.traffic("-carts", 5 * shards, "-size", 16384, "-scale", 0.1)
    need(m.status()["shards"]["anchored"] == shards, "not every shard has an anchor")
    spot, m.mbit = m.machines(*POOLS), E("MBIT", 4)
    for name in spot:
        m.limit(name)
    time.sleep(5)
    m.reclaim(spot, notice)
    time.sleep(notice + 8)
    m.seeds = m.some_seeds()
    if notice:
        expect(within(10, lambda: m.status()["shards"]["unavailable"] == 0), f"after the deadline: {m.health()}")
    m.note(m.status()["shards"])
    m.mbit = 0
    for pool in POOLS * each:
        m.add(pool)
    if not notice:
        done = m.spotkv("recover", "--seed", m.seeds, "--all-silent", "--accept-data-loss", seconds=120)
        expect(done.returncode == 0 and "ALL ITS DATA IS LOST" not in done.stdout, f"recover says: {(done.stdout + done.stderr)[-400:]}")
        m.note(done.stdout[:600])
    began = time.time()
    expect(within(150, lambda: m.status()["shards"]["by_safe_copies"][5] == shards), f"150 s after the new machines came: {m.health()}")
    outcome = f"all {shards} shards outlived spot, and had five voters after {time.time() - began:.0f} s"
    expect(within(max(began + 150 - time.time(), 1), m.healthy), f"{outcome}, but after 150 s: {m.health()}")
    return f"{outcome}; {m.seen()}; {m.verdict()}" if notice else outcome


check(story, private=True)
