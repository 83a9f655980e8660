#!/usr/bin/env python3
"""Ordinary scripts, well within every limit, on KEYS of two shards of a healthy, idle cluster.

Right: each answers as it does when its keys share a tag. The control gives both KEYS one tag.
"""
from lib import *

NAMED_BY_TIME = """local t = redis.call('TIME') local order = KEYS[1] .. ':' .. t[1] .. t[2]
redis.call('SET', order, 'placed') return redis.call('RPUSH', KEYS[2], order)"""
NAMED_AT_RANDOM = """local order = KEYS[1] .. ':' .. math.random(1000000000)
redis.call('SET', order, 'placed') return redis.call('RPUSH', KEYS[2], order)"""
TOTAL = """local total = 0 for i = 1, ARGV[1] do total = total + redis.call('GET', KEYS[1] .. i) end
redis.call('SET', KEYS[2], total) return total"""
WINDOW = """local t = redis.call('TIME') redis.call('ZADD', KEYS[1], t[1], t[1] .. t[2]) return redis.call('INCR', KEYS[2])"""


def story():
    fleet, client = small_cluster(16)
    within(20, lambda: format_of(client) >= 3)
    other = "{a}" if CONTROL else next(f"{{b{i}}}" for i in range(99) if fleet.locate(f"{{b{i}}}")["shard"] != fleet.locate("{a}")["shard"])

    def case(script, first, second, *arguments):
        def run():
            began = time.monotonic()
            replies = [client("EVAL", script, 2, "{a}" + first, other + second, *arguments) for _ in range(3)]
            took = (time.monotonic() - began) / 3
            errors = [r for r in replies if isinstance(r, Err)]
            expect(not errors, f"{len(errors)} of 3 calls failed, after {took:.1f} s each ({''.join(errors[:1])})")
            return f"{took * 1000:.0f} ms"
        return run

    need(client.insist("MSET", *[w for i in range(1, 2001) for w in (f"{{a}}price{i}", 1)]) == "OK", "MSET failed")
    for n in range(0, 200_000, 1000):
        need(not isinstance(client.insist("ZADD", "{a}window", *[w for i in range(n, n + 1000) for w in (i, f"m{i:036d}")]), Err), "ZADD failed")
    return every_case({
        "a key named by TIME": case(NAMED_BY_TIME, "order", "orders"),
        "a key named by math.random": case(NAMED_AT_RANDOM, "order", "orders"),
        "the sum of 2,000 keys": case(TOTAL, "price", "total", 2000),
        "one ZADD of a member named by TIME, to 200,000": case(WINDOW, "window", "count"),
    })


check(story)
