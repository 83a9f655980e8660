"""MULTI, ONCE t, 70 SETs of 100 kB on different tags, INCR orders, EXEC is sent twice. It has 7 MB, of 15 MiB allowed. There is no fault.

Right: the repeat gets the first reply. Wrong: it gets a limit's error, which means that the order changed nothing. But it has applied.
CONTROL=1 has 50 SETs."""
import os

import lib


def story():
    lib._environment["GOMAXPROCS"] = "2"
    _, client = lib.small_cluster(16)
    sets = [("SET", f"menu:{i}", b"x" * 100_000) for i in range(50 if os.environ.get("CONTROL") else 70)]

    def order():
        for _ in range(10):
            reply = client.pipeline([("MULTI",), ("ONCE", "t"), *sets, ("INCR", "orders"), ("EXEC",)])[-1]
            if not isinstance(reply, lib.Err) or reply.startswith("ERR"):
                return reply
        raise lib.NoVerdict(reply)
    lib.need(isinstance(first := order(), list), f"the order got {first}")
    repeat = order()
    lib.expect(repeat == first, f"the order has applied (orders is {client('GET', 'orders')}), and its repeat gets: {repeat}")
    return "the repeat got the first reply"


lib.check(story)
