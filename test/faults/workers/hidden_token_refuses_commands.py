#!/usr/bin/env python3
"""A patient connection sends small commands that are within every limit, on keys that hold some megabytes.

Right: they are answered as on any other connection. The token that the gateway adds by itself brings no limit of its own.
Control: the connection uses no key of RQ's."""
from lib import *


def story():
    _, client = small_cluster(16)
    worker = Client(client.port, patient=True)
    worker("CLIENT", "SETNAME", "plain" if CONTROL else "patient")

    def pages():
        keys = [f"page:{i}" for i in range(140)]
        save(client, dict.fromkeys(keys, b"x" * 100_000))
        return keys

    def answered(*commands):
        replies = []
        need(within(20, lambda: replies.append(worker.pipeline(commands)[-1]) or not str(replies[-1]).startswith(("NOTAPPLIED", "UNKNOWN"))), "the cluster is overloaded")
        reply = replies[-1]
        expect(not isinstance(reply, Err), reply)
        return "answered"

    def drain():
        for _ in range(7):
            need(not isinstance(client.insist("RPUSH", "log", *[b"y" * 1000] * 1000), Err), "RPUSH failed")
        return answered(("MULTI",), ("LRANGE", "log", 0, -1), ("DEL", "log"), ("EXEC",))
    return every_case({
        "DEL of 140 pages": lambda: answered(("DEL", *pages())),
        "a MULTI that renews them": lambda: answered(("MULTI",), *[("EXPIRE", key, 600) for key in pages()], ("EXEC",)),
        "a MULTI that takes a list of 7 MB": drain,
    })


check(story)
