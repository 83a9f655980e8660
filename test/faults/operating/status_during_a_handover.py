#!/usr/bin/env python3
"""A cell is added, and takes shards while two machines of the first are lost. The status is asked all along.

Right: it never counts more shards than there are.
"""
from lib import *

SHARDS = 48


def story():
    fleet = Fleet()
    fleet.spot(range(6))
    fleet.found(SHARDS, "--cell-machines", 6)
    fleet.spot(range(6, 12), pools=6)
    totals = []

    def new_cell_has(shards):
        status = fleet.status()
        totals.append(status.get("shards", {}).get("total", 0))
        return any(cell["shards"]["healthy"] >= shards for cell in status.get("cells", [])[1:])

    need(within(60, lambda: new_cell_has(3), pause=0.05), "no second cell took shards")
    fleet.kill("n1")
    fleet.send(signal.SIGTERM, "n2")
    need(within(60, lambda: new_cell_has(SHARDS), pause=0.05), "the second cell did not take the rest")
    expect(max(totals) <= SHARDS, f"{sum(total > SHARDS for total in totals)} of {len(totals)} answers count up to {max(totals)} of {SHARDS} shards")
    return f"none of {len(totals)} answers counts a shard twice"


check(story, private=True)
