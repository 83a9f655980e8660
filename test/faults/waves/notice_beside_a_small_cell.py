#!/usr/bin/env python3
"""Every machine of a cell gets 30 s of notice, while three machines in three pools stay in another cell, which growth has added.

Those three have only just begun that cell. With the argument `open` it has shards, and loses half of its pools in the same wave.
Right: every saved key can be read once the machines have gone.
Control: no cell is added.
"""
from market import *

POOLS = ["a1", "b1", "c1", "a2", "b2", "c2"]


class Growing(Market):
    def found(self, shards, *_):
        super().found(shards, "--cell-machines", 0 if CONTROL else 6)

    def client(self):
        client = Client(6379)
        client.socket = socket.create_connection((self.ip["g0"], 6379), 30)
        client.file = client.socket.makefile("rb")
        client.pipeline([("AUTH", PASSWORD), ("CLIENT", "SETNAME", "impatient")])
        return client

    def totals(self):
        return [cell["shards"]["total"] for cell in self.status().get("cells") or []]


def story():
    market = Growing({pool: 1 for pool in POOLS}, 12, gateways=1)
    time.sleep(6)
    saved = save(market.client(), {f"key{i}": b"%d" % i for i in range(200)})

    staying = [market.add(pool) for pool in POOLS[:3]]
    need(CONTROL or within(30, lambda: market.totals() == [12, 0]), "no second cell began")
    if sys.argv[1:] == ["open"]:
        for pool in POOLS[3:]:
            market.add(pool)
        need(within(80, lambda: market.healthy() and market.totals() == [6, 6]), f"the cells have {market.totals()} shards")
    time.sleep(10)
    market.reclaim([name for name in market.machines() if name not in staying], 30)
    time.sleep(35)
    expect_saved(market.client(), saved, 10, "after the machines had gone")
    return "every key outlasted the wave"


check(story, private=True)
