#!/usr/bin/env python3
"""A cluster has split into dozens of shards, and grown a second cell. Then most machines of that cell are lost, and `recover` is run.

Right: every shard is healthy again, and there are as many as before. A gateway that has run throughout and a new one list each
key once, and agree. No key is missing unless `recover` has said that a shard lost all its data.
"""
from lib import *


def story():
    fleet = Fleet()
    fleet.spot(range(1, 7), pools=6)
    fleet.found(2, "--split-mb", 0.1, "--cell-machines", 6)
    old = fleet.gateway("--allow-flush")
    saved = save(old, {f"key{i}": os.urandom(2000) for i in range(800)})
    fleet.spot(range(7, 13), pools=6)

    def settled():
        before = fleet.status()
        time.sleep(3)
        now = fleet.status()
        totals = [[cell["shards"]["total"] for cell in status.get("cells") or []] for status in (before, now)]
        return totals[0] == totals[1] and len(totals[0]) > 1 and min(totals[0][:2]) > 8 and fleet.healthy() and now
    need(status := within(120, settled), f"no second cell took shards: {fleet.status().get('shards')}")
    lost = [m["name"] for m in status["machines"] if m["cell"] == 1][:5]
    fleet.kill(*lost)
    time.sleep(4)
    done = fleet.command("recover", "--all-silent", "--accept-data-loss")
    expect(done.returncode == 0, f"recover said {done.stderr[-400:]}")
    fleet.spot(range(13, 19), pools=6)
    expect(within(70, fleet.healthy), f"after the recovery, {fleet.health()}")
    expect((total := fleet.status()["shards"]["total"]) == status["shards"]["total"], f"{status['shards']['total']} shards became {total}")
    listed = old.insist("KEYS", "*")
    expect(listed == fleet.gateway("--allow-flush").insist("KEYS", "*") and len(set(listed)) == len(listed), "the gateways list different keys")
    if "ALL ITS DATA IS LOST" in done.stdout + done.stderr:
        saved = {key.decode(): saved[key.decode()] for key in listed}
    expect_saved(fleet.gateway(), saved, 20, "after the recovery")
    return f"{total} shards are healthy again, with {len(listed)} of 800 keys"


check(story)
