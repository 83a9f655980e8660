#!/usr/bin/env python3
"""While `import --follow` runs, a client sends a MULTI with a token, and a pipeline of SET and GET. After the cut-over it repeats the MULTI.

Right: the refused order leaves nothing behind, so its repeat applies, as that of `ONCE token INCR` does. The GET gives the value.
Control (CONTROL=1): the first MULTI has no token, and the GET is sent by itself.
"""
import sys

sys.dont_write_bytecode = True
from lib import *
from following import Follower, Server



def story():
    fleet, client = small_cluster(4)
    source = Server(fleet)
    save(source.ask, {"{shop}stock": 10, "stock": 10, "name": "old"})
    follower = Follower(fleet, "--follow", source.url).start()
    follower.catch_up()

    def order(token, tag):
        return client.pipeline([("MULTI",), *([("ONCE", token)] if token else []), ("DECR", tag + "stock"), ("RPUSH", tag + "orders", 1), ("EXEC",)])[-1]

    for token, tag in ("t1", "{shop}"), ("t2", ""):
        need("READONLY" in str(reply := order(None if CONTROL else token, tag)), f"a write while following gave {reply}")
    need("READONLY" in client("ONCE", "t3", "INCR", "count"), "a write was taken while following")
    read = client.pipeline([*([] if CONTROL else [("SET", "name", "new")]), ("GET", "name")])[-1]
    follower.cut_over()
    need(client.insist("ONCE", "t3", "INCR", "count") == 1, "a plain ONCE did not apply after the cut-over")

    def repeat(token, tag):
        reply = order(token, tag)
        expect(reply == ["OK", 9, 1], f"after the cut-over the repeat got {reply!s:.90}, and the stock is {client('GET', tag + 'stock')}")
        return "the repeat applied"

    def pipelined_read():
        expect(read == b"old", f"the GET got {read!s:.60}")
        return "it gave the value"

    return every_case({"one tag": lambda: repeat("t1", "{shop}"), "two tags": lambda: repeat("t2", ""), "GET behind a SET": pipelined_read})


check(story)
