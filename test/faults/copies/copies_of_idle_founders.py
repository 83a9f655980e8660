#!/usr/bin/env python3
"""Six machines are copied as soon as their 64 shards are founded, before any write. The copies are started at new addresses, behind a cut.

Right: no shard of the copies elects.
"""
from cells import *


def story():
    m = Cells(64, founding=("--cell-machines", 0))
    originals = m.machines()
    time.sleep(float(E("AGE", 0)))
    m.freeze(*originals)
    for name in originals:
        system("cp", "-r", m.path(name), m.path(name + "c"))
    m.wake(*originals)
    copies = [name + "c" for name in originals]
    addresses = [m.network(copy) + ":7000" for copy in copies]
    m.cut(copies)
    for name, copy, at in zip(originals, copies, addresses):
        m.node(copy, *m.place[name], at=at, seeds=",".join(addresses))
    time.sleep(20)
    shards = m.status(seeds=",".join(addresses)).get("shards")
    need(shards, "the copies give no status")
    expect(shards["unavailable"] == shards["total"], f"the copies have {shards}")
    return "no shard of the copies elected"


check(story, private=True)
