#!/usr/bin/env python3
"""Three of five voters die unannounced, and the other two get 20 s of notice, beside three idle machines.
A firewall keeps one of the three from opening connections to the two. They can open theirs to it.

Right: the other two idle machines take its share, so `recover --accept-data-loss` finds every shard.
Control: nobody dies and all five get notice, so that the shards have leaders for their rescues.
"""
from market import *


def story():
    m = Market({pool: 1 for pool in ("a1", "a2", "b1", "b2", "c1")}, 16, gateways=1)
    m.traffic("-carts", 400, "-scale", 0.1)
    old = m.machines()
    if not CONTROL:
        m.load.send_signal(signal.SIGSTOP)  # so that no write is saved by those three alone
        time.sleep(2)
        m.reclaim(old[:3], 0)
        need(within(10, lambda: len(m.address) == 2), "the three did not go")
        m.load.send_signal(signal.SIGCONT)
    idle, last = [m.add(pool) for pool in ("a3", "b3", "c3")], [n for n in old if n in m.address]
    need(within(30, lambda: len(m.status().get("machines", [])) == 8), "the idle machines did not join")
    for name in last:
        system("nft", f"add rule ip t f ip saddr {m.ip[idle[0]]} ip daddr {m.ip[name]} tcp dport 7000 drop")
    time.sleep(3)
    m.reclaim(last, 20)
    need(within(30, lambda: len(m.address) == 3), "nodes outlived their notice")
    time.sleep(3)
    done = m.command("recover", "--all-silent", "--accept-data-loss")
    lost = (done.stdout + done.stderr).count("ALL ITS DATA IS LOST")
    expect(not lost, f"{lost} of 16 shards have no copy, beside two idle machines that could reach them")
    m.kill("g0")
    m.gate("g0")
    return f"every shard is found; {m.verdict()}"


check(story, private=True)
