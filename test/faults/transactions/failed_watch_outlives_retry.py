#!/usr/bin/env python3
"""A WATCH gets NOTAPPLIED while its shard's machines are paused. As the manual says, the client pauses and starts again from its WATCH,
on the same connection. That WATCH succeeds.

Right: the retried transaction commits. Control: no pause.
"""
import sys

sys.dont_write_bytecode = True
from lib import *


def story():
    fleet, client = small_cluster(4)
    save(client, {"stock": 1})
    fleet.freeze(*(paused := [] if CONTROL else fleet.voters("stock")[:4]))
    first = client("WATCH", "stock")
    fleet.wake(*paused)
    need(CONTROL or first.startswith("NOTAPPLIED"), f"WATCH gave {first}")
    need(client.insist("WATCH", "stock") == "OK" and client.insist("GET", "stock") == b"1", "the shard did not return")
    reply = client.pipeline([("MULTI",), ("SET", "stock", 2), ("EXEC",)])[-1]
    expect(reply == ["OK"], f"after a WATCH and GET that succeeded, EXEC gave {reply}")
    return "it committed"


check(story)
