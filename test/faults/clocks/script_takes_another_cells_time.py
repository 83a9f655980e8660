#!/usr/bin/env python3
"""Two cells are founded while half of the wall clocks are an hour ahead, so one cell's running time is too. Nobody mends them.
One script then takes a lock of 3 s in every shard. Another reads sessions that have ten minutes left.

Right (docs/replication.md): "a script across cells judges each key by its own cell's" time. The locks end after 3 s, and the sessions are read.
Control: the clocks are mended after the founding."""
import lib
from lib import *
from skew import Clocks


def story():
    lib._environment["GOMAXPROCS"] = "2"
    fleet = Clocks(memory_mb=128)
    names = [f"n{i}" for i in range(1, 11)]
    fleet.clocks(3600, *names[:5])
    fleet.spot(range(1, 11), pools=5)
    fleet.found(8, "--cells", 2)
    if CONTROL:
        fleet.clocks(0, *names)
    time.sleep(10)
    client, keys = fleet.gateway(), fleet.key_of_each_shard(8)
    need(all(client.insist("SET", key, "cart", "EX", 600) == "OK" and 595 < client("TTL", key) <= 600 for key in keys), "plain lifetimes are wrong")
    locks, troubles = ["{%s}lock" % key for key in keys], []
    need(client.insist("EVAL", "for _, k in ipairs(KEYS) do redis.call('SET', k, 'x', 'EX', 3) end", len(locks), *locks) is None, "the script failed")
    time.sleep(5)
    if held := [ttl for key in locks if (ttl := client.insist("TTL", key)) != -2]:
        troubles.append(f"after 5 s, {len(held)} of {len(locks)} locks of 3 s have {max(held)} s left")
    if (got := client.insist("EVAL", "return redis.call('MGET', unpack(KEYS))", len(keys), *keys, seconds=6)) != [b"cart"] * len(keys):
        troubles.append(f"a script that reads live sessions gets {got}")
    expect(not troubles, "; ".join(troubles))
    return "the locks ended on time, and the sessions were read"


check(story)
