#!/usr/bin/env python3
"""A patient connection sends pipelines, in which an INCR follows a request that a token would fail. No fault.

Right: they are answered as on any other connection, and as when they are sent alone.
Control: the connection uses no key of RQ's."""
from lib import *


def story():
    _, client = small_cluster(16)
    worker = Client(client.port, patient=True)
    worker("CLIENT", "SETNAME", "plain" if CONTROL else "patient")

    def answered(*commands):
        reply = worker.pipeline([("INCR", "{log}begun"), *commands, ("INCR", "{log}ended")])[-2]
        need(not str(reply).startswith(("NOTAPPLIED", "UNKNOWN")), "the cluster is overloaded")
        expect(not isinstance(reply, Err), reply)
        return "answered"

    def drain():
        for _ in range(7):
            need(not isinstance(client.insist("RPUSH", "log", *[b"y" * 1000] * 1000), Err), "RPUSH failed")
        return answered(("LPOP", "log", 7000))
    return every_case({
        "LPOP of 7 MB": drain,
        "a MULTI with an unknown script": lambda: answered(("MULTI",), ("SET", "{log}a", 1), ("EVALSHA", "a" * 40, 1, "log"), ("EXEC",)),
        "the same across tags": lambda: answered(("MULTI",), ("SET", "b", 1), ("EVALSHA", "a" * 40, 1, "log"), ("EXEC",)),
    })


check(story)
