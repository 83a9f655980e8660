#!/usr/bin/env python3
"""WATCH a cart that is about to expire, see that it exists, then MULTI, HSET on it, a move across tags, EXEC. No fault.
With UNDECLARED=1 a script that uses undeclared keys of its tags takes the place of the move.

Right: EXEC replies nil, or its commands find the cart as it was watched.
Control: the transaction has two plain writes in place of the move, on the same keys.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

UNDECLARED = "for _, key in ipairs(KEYS) do redis.call('set', '{' .. key .. '}seen', 1) end"


def story():
    _, first = small_cluster(8, nodes=5)
    counts, wrong, end = {"nil": 0, "ran": 0}, [], time.monotonic() + 25

    def shop(number):
        client, life = Client(first.port), 5.0
        for i in range(10**6):
            if time.monotonic() > end:
                return
            cart, source, destination = (f"{name}:{number}:{i}" for name in ("cart", "free", "held"))
            client("RPUSH", source, "slot")
            client.pipeline([("MULTI",), ("HSET", cart, "tea", 1, "user", 7), ("PEXPIRE", cart, max(round(life), 1)), ("EXEC",)])
            if client("WATCH", cart) != "OK" or client("HLEN", cart) != 2:
                client("UNWATCH")
                life += 0.5
                continue
            move = [("LPOP", source), ("RPUSH", destination, "slot")] if CONTROL else [("LMOVE", source, destination, "LEFT", "RIGHT")]
            if os.environ.get("UNDECLARED") and not CONTROL:
                move = [("EVAL", UNDECLARED, 2, cart, destination)]
            reply = client.pipeline([("MULTI",), ("HINCRBY", cart, "tea", 1), *move, ("EXEC",)])[-1]
            life += 0.5 if reply is None else -0.5  # so that the cart expires about when EXEC comes
            if reply is None:
                counts["nil"] += 1
            elif isinstance(reply, list):
                counts["ran"] += 1
                if reply[0] != 2:
                    wrong.append(f"HINCRBY gave {reply[0]}, and {cart} is now {client('HGETALL', cart)} with TTL {client('TTL', cart)}")

    threads = [threading.Thread(target=shop, args=(n,)) for n in range(4)]
    for t in threads:
        t.start()
    for t in threads:
        t.join()
    expect(not wrong, f"{len(wrong)} of {counts['ran']} transactions that ran ({counts['nil']} got nil) found their watched key gone: {wrong[:1]}")
    need(min(counts.values()) > 20, f"too few races: {counts}")
    return f"{counts['ran']} transactions ran and found their watched key, and {counts['nil']} got nil"


check(story)
