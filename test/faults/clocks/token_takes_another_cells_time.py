#!/usr/bin/env python3
"""Two founded cells' running times are an hour apart. With no fault, orders across two tags are sent with a token, and at once sent again.

Right: each repeat gets the first reply, and each order has applied once.
Control: both keys of each order are in one cell."""
from parted import *

ORDER = "return {redis.call('incr', KEYS[1]), redis.call('incr', KEYS[2])}"


def story():
    m, behind, ahead = parted_cells()
    client, tags = m.client(), {True: [], False: []}
    for i in range(200):
        tags[m.locate(f"{{t{i}}}")["leader"] in ahead].append(f"{{t{i}}}")
        if min(map(len, tags.values())) >= 6:
            break
    twice = []
    for i, (first, second) in enumerate(zip(tags[True][:6], tags[True][::-1] if CONTROL else tags[False])):
        for way, (a, b) in {"ahead first": (first, second), "behind first": (second, first)}.items():
            a, b = f"{a}stock {way} {i}", f"{b}sold {way} {i}"
            for form, order in {"script": [("ONCE", f"s{way}{i}", "EVAL", ORDER, 2, a, b)],
                                "MULTI": [("MULTI",), ("ONCE", f"m{way}{i}"), ("INCR", a + "m"), ("INCR", b + "m"), ("EXEC",)]}.items():
                reply, repeat = client.pipeline(order)[-1], client.pipeline(order)[-1]
                need(isinstance(reply, list) and isinstance(repeat, list), f"an order got {reply} and {repeat}")
                if repeat != reply:
                    twice.append(f"{form}, {way}: {reply} and then {repeat}")
    expect(not twice, f"{len(twice)} of 24 orders applied twice, such as " + "; ".join(twice[:2]))
    return "all 24 orders applied once"


check(story, private=True)
