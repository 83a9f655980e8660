#!/usr/bin/env python3
"""An order with a token meets a limit or NOSCRIPT. The cause is removed, and the order is sent again with its token.

Right: the repeat applies, since "NOSCRIPT, a broken WATCH or an exceeded limit leave the token unused".
Control (CONTROL=1): the first attempt has no token.
"""
import hashlib
import sys

sys.dont_write_bytecode = True
from lib import *

LARGE = b"x" * (4 << 20)


def story():
    _, client = small_cluster(4, memory_mb=1024)

    def twice(token, order, mend):
        first = client(*([] if CONTROL else ["ONCE", token]), *order)
        need(isinstance(first, Err) and "exceed" in first, f"the first attempt gave {first!r:.80}")
        need(not isinstance(client.insist(*mend), Err), "the cause could not be removed")
        again = client.insist("ONCE", token, *order, seconds=3)
        expect(not isinstance(again, Err), f"the repeat got {again!s:.70}")
        return "the repeat applied"

    def full_list():
        for _ in range(60):
            if "exceed" in str(client("RPUSH", "queue", LARGE)):
                break
        return twice("t1", ("RPUSH", "queue", LARGE), ("DEL", "queue"))

    def long_string():
        save(client, {"text": LARGE})
        return twice("t2", ("APPEND", "text", "y"), ("DEL", "text"))

    def long_script():
        save(client, {"n": 10 ** 9})
        script = "for i = 1, tonumber(redis.call('get', KEYS[1])) do end return redis.call('incr', KEYS[1])"
        return twice("t3", ("EVAL", script, 1, "n"), ("SET", "n", 1))

    def no_script():
        script = "return redis.call('incr', KEYS[1])"
        order = [("EVALSHA", hashlib.sha1(script.encode()).hexdigest(), 1, "count"), ("EXEC",)]
        first = client.pipeline([("MULTI",), *([] if CONTROL else [("ONCE", "t4")]), *order])[-1]
        need("NOSCRIPT" in str(first), f"the first attempt gave {first}")
        need(not isinstance(client("SCRIPT", "LOAD", script), Err), "SCRIPT LOAD failed")
        again = client.pipeline([("MULTI",), ("ONCE", "t4"), *order])[-1]
        expect(again == ["OK", 1], f"the repeat got {again}")
        return "the repeat applied"

    return every_case({"string": long_string, "script's steps": long_script, "NOSCRIPT in MULTI": no_script, "full list": full_list})


check(story)
