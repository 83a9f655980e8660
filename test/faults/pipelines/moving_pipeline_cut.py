#!/usr/bin/env python3
"""A client writes a whole pipeline before it reads, as redis-py and go-redis do, to a gateway at default settings. It has 36 GETs
of 1 MiB, and then 400,000 SETs of 400 bytes. So its replies stay well under the 64 MiB that a connection may hold. No fault.

Right: every command is answered.
Control: 24 GETs.
"""
import sys

sys.dont_write_bytecode = True
from lib import *


def story():
    fleet, client = small_cluster(8)
    save(client, {"large": b"x" * 2**20})
    commands = [("GET", "large")] * (24 if CONTROL else 36) + [("SET", f"key{i % 5000}", b"y" * 400) for i in range(400_000)]
    began = time.monotonic()
    errors = [reply for reply in Client(client.port, timeout=180).pipeline(commands) if isinstance(reply, Err)]
    took = time.monotonic() - began
    with open(fleet.path("gateway.log")) as log:
        logged = "".join(line for line in log if "dropping" in line)
    expect(not errors, f"after {took:.0f} s, {len(errors)} commands got {errors[:1]}. {logged}")
    return f"all {len(commands)} commands were answered in {took:.0f} s"


check(story)
