#!/usr/bin/env python3
"""All five machines get 30 s of notice. The only other machine is idle, and is cut off from four of them. The fifth has every shard, and reaches it.

Right: every shard gets there, and is found by `recover --accept-data-loss`.
Control: it is cut off from two.
"""
from market import *


def story():
    m = Market({pool: 1 for pool in ("a1", "a2", "b1", "b2", "c1")}, 20, gateways=1)
    m.command("standbys", "off")
    m.traffic("-carts", 600, "-scale", 0.2)
    old = m.machines()
    idle = m.network("n6")
    system("nft", "add element ip t cut { %s }" % ", ".join(f"{m.ip[n]} . {idle}, {idle} . {m.ip[n]}" for n in old[:2 if CONTROL else 4]))
    m.add("a3")
    need(within(30, lambda: len(m.status().get("machines", [])) == 6), "the idle machine did not join")
    time.sleep(4)
    m.reclaim(old, 30)
    time.sleep(20)
    m.load.send_signal(signal.SIGSTOP)  # the question is whether any copy is left
    need(within(20, lambda: len(m.address) == 1), "nodes outlived their notice")
    time.sleep(5)
    done = m.command("recover", "--all-silent", "--accept-data-loss")
    need(done.returncode == 0, f"recover failed: {done.stderr}")
    lost = (done.stdout + done.stderr).count("ALL ITS DATA IS LOST")
    expect(not lost, f"{lost} of 20 shards have no copy, though one of their voters could reach an idle machine for 30 s")
    for pool in "b3", "c3":
        m.add(pool)
    m.kill("g0")
    m.gate("g0")
    m.load.send_signal(signal.SIGCONT)
    return f"every shard is found; {m.verdict()}"


check(story, private=True)
