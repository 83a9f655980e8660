#!/usr/bin/env python3
"""One of two cells is parked by a wave with full notice, since its shards are too large for the other's machines.
Clients go on trying MSET over a key there and a key in the healthy cell,
and get NOTAPPLIED. Their gateway is killed and started again.

Right: no key is left locked, so the healthy cell's keys can be read and written. The control names the healthy key first, which makes its shard the home.
"""
from lib import *


def story():
    fleet = Fleet()
    fleet.spot(range(1, 11), pools=5)
    fleet.found(4, "--cells", 2)
    client = fleet.gateway()
    need(within(30, lambda: format_of(client) >= 3), "the cluster is not at format 3")
    keys = fleet.key_of_each_shard(4)
    voters = fleet.voters(parked := keys[0])
    tag = next(key for key in keys if not set(fleet.voters(key)) & set(voters))
    carts = save(client, {f"{{{tag}}}cart{i}": b"tea" for i in range(16)})
    save(client, {f"{{{key}}}ballast{i}": os.urandom(500_000) for key in keys if set(fleet.voters(key)) == set(voters) for i in range(12)})
    for name in set(fleet.awake()) - set(voters):
        fleet.kill(name)
        fleet.node(name, *fleet.place[name], "--capacity-mb", 4, at=fleet.address[name], seeds=fleet.addresses(fleet.awake()))
    time.sleep(3)
    need(within(40, fleet.healthy), "the cluster did not heal")
    fleet.send(signal.SIGTERM, *voters[2:])
    need(within(45, lambda: not any(map(fleet.running, voters[2:]))), "nodes outlived their notice")
    need(within(20, lambda: fleet.status().get("shards", {}).get("parked") == 2), f"the cell did not park: {fleet.health()}")
    need(client.insist("GET", parked) is None, "the parked shard serves no read")
    for turn in range(1, 4):
        with Load(client.port, [("MSET", *((cart, "x", parked, "x") if CONTROL else (parked, "x", cart, "x"))) for cart in carts]) as load:
            time.sleep(4)
            refused = load.errors()
            need(len(refused) == len(load.calls) > 0 or all(isinstance(r, Err) for *_, r in load.calls), "an MSET succeeded")
            client = fleet.gateway()
        time.sleep(3)
        if unread(client, carts):
            break
    time.sleep(30)
    shards, trouble = fleet.status()["shards"], unread(client, carts)
    expect(not trouble, f"over 30 s after gateway kill {turn}, in a healthy shard, {trouble}. The status has {shards['healthy']} shards healthy, {shards['parked']} parked and {shards['unavailable']} unavailable")
    return "the healthy shard's keys can be read"


check(story)
