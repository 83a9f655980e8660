#!/usr/bin/env python3
"""One client sends CONFIG GET with long patterns, within the limits on a command. Eight others set small keys.

Right: it is answered or refused, and no other client waits a second or gets an error.
Control (CONTROL=1): the patterns are as long, but have no star and bracket.
"""
import sys

sys.dont_write_bytecode = True
from lib import *



def story():
    _, client = small_cluster(4)
    pattern = (b"" if CONTROL else b"*[") + b"q" * 3_900_000
    with Load(client.port, [("SET", f"key{i}", 1) for i in range(8)], pause=0.01) as load:
        time.sleep(2)
        began = time.monotonic()
        sender = Client(client.port, timeout=1)  # it gives up and closes, as a client with a timeout does
        sender("CONFIG", "GET", *[pattern] * 4)
        time.sleep(15)
    errors, longest = load.errors(began), load.longest(began)
    expect(not errors and longest < 1, f"other clients waited up to {longest:.1f} s, and {len(errors)} of their writes failed {errors[:1]}")
    return f"other clients waited at most {longest:.2f} s"


check(story)
