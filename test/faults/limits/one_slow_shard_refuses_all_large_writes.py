#!/usr/bin/env python3
"""Sixteen clients wait for their replies, and each keep one write of 32 KiB going to ONE key. Another client sets 5 KB values, twenty a second,
on a shard with another leader, and a third sets small values there. The cell is otherwise idle.
CAUSE=script (no fault): the 32 KiB are the argument of a script that takes some tens of ms. CAUSE=pause: they are SETs, and that key's leader is paused.

Right: "Single commands for ... a node that is not behind: they are not affected."
Control: the sixteen send 100 bytes.
"""
import os, sys, threading, time
sys.dont_write_bytecode = True
from lib import CONTROL, Client, Err, Load, check, expect, need, say, small_cluster

WRITERS, BYTES, STEPS = (int(os.environ.get(k, v)) for k, v in dict(WRITERS=16, BYTES=32768, STEPS=1000000).items())
PAUSE = os.environ.get("CAUSE") == "pause"
SCRIPT = f"local x=0 for i=1,{STEPS} do x=x+i end return redis.call('set',KEYS[1],ARGV[1])"


def story():
    fleet, client = small_cluster(8, nodes=9)
    voters = {k: fleet.voters(k) for k in fleet.key_of_each_shard(8)}
    slow, sound = next((a, b) for a in voters for b in voters if voters[a][0] not in voters[b])
    value = "v" * (100 if CONTROL else BYTES)
    command = ("SET", slow, value) if PAUSE else ("EVAL", SCRIPT, 1, slow, value)
    began = time.monotonic()
    say("alone:", client(*command), f"{time.monotonic() - began:.3f} s")
    with Load(client.port, [("SET", f"{{{sound}}}large", "x" * 5000)]) as large, Load(client.port, [("SET", f"{{{sound}}}small", "x")]) as small:
        with Load(client.port, [command] * WRITERS, 0.2 if PAUSE else 0) as heavy:
            time.sleep(3)
            if PAUSE:
                fleet.freeze(voters[slow][0])
            time.sleep(6 if PAUSE else 12)
    words = lambda load: (f"{len(load.errors())} of {len(load.calls)} failed (median {sorted(t for _, t, _ in load.calls)[len(load.calls) // 2] * 1000:.0f} ms, "
                          f"longest {load.longest() * 1000:.0f}{''.join(', ' + e for e in load.errors()[:1])})")
    finding = f"on the other shard, of the 5 KB writes {words(large)}, and of the small ones {words(small)}. On the slow key {words(heavy)}"
    expect(len(large.errors()) <= len(small.errors()) and large.longest() < small.longest() + 0.4, finding)
    return finding


check(story)
