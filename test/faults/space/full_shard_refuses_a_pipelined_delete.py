#!/usr/bin/env python3
"""The fleet is full. A pipeline deletes one key, and then sets a new, larger one with the same tag.

Right (P40, P147): each command succeeds or fails alone, and a full fleet still deletes. So the DEL applies, on an ordinary connection and on a patient one.
Control: the second key has another tag, in the same shard."""
from lib import *


def story():
    fleet = Fleet("--capacity-mb", 16)
    fleet.spot(range(1, 6))
    fleet.found(1)
    client = fleet.gateway()
    save(client, {"{plain}old": "x" * 100, "{patient}old": "x" * 100})

    def case(name):
        need(any("full" in str(client("RPUSH", "jobs", *[os.urandom(1000) for _ in range(20)])) for _ in range(3000)), "the machines did not get full")
        own = Client(client.port, timeout=8, patient=True)
        own("CLIENT", "SETNAME", name)
        replies = own.pipeline([("DEL", f"{{{name}}}old"), ("SET", "new" if CONTROL else f"{{{name}}}new", "x" * 500)])
        need(isinstance(replies[1], Err), "the fleet has room again")
        expect(replies[0] == 1, f"the DEL got {replies[0]:.50}, and alone it gets {client('DEL', f'{{{name}}}old')}" if replies[0] != 1 else "")
        return "the DEL applied"
    return every_case({name: lambda name=name: case(name) for name in ("plain", "patient")})


check(story)
