#!/usr/bin/env python3
"""All six machines get 30 s of notice. The first replacement joins, and dies without notice. Two more join just after it.

The dead one has the lowest id, so the two take it for their planner. The script starts it until it draws such an id: by chance one in three does.
The two have links of 12 Mbit/s, which together carry the 60 MB about 1.4 times.

Right: every shard is moved to them, and serves reads after the deadline with no `recover`.
Control: the dead machine has the highest id.
"""
from cells import *

SHARDS = 64


def story():
    m = Cells(SHARDS, founding=())
    saved = save(m.client(), {f"key{i}": os.urandom(50_000) for i in range(1200)})
    need(within(30, m.healthy), "the loaded cluster did not get healthy")
    old, victim = m.machines(), f"n{m.count + 1}"
    m.mbit = int(E("MBIT", 12))
    m.extra = ("--link-mbit", m.mbit)
    log = lambda name=victim: open(m.path(name + ".log")).read()
    system("nft", "add element ip t gone { %s }" % m.network(victim))
    m.limit(m.add("a3"))
    while not re.match("f" if CONTROL else "0[0-3]", within(5, lambda: re.findall(r"msg=serving node=(\w+)", log()), pause=0.005)[0]):
        m.kill(victim)
        os.remove(m.path(victim + ".log"))
        m.restart(victim)
    m.reclaim(old, 30)
    system("nft", "delete element ip t gone { %s }" % m.ip[victim])
    need(within(10, lambda: "in the cluster" in log(), pause=0.005), "the new machine did not join")
    time.sleep(0.1)
    m.freeze(victim)
    sound = [m.add(pool) for pool in ("b3", "c3")]
    for name in sound:
        m.limit(name)
    began = time.monotonic()
    within(10, lambda: any("planning for the cell" in log(name) for name in sound), pause=0.05)
    gap = f"The cell had no planner for {time.monotonic() - began:.1f} s"
    need(within(40, lambda: not set(old) & set(m.address)), "nodes outlived their notice")
    time.sleep(10)
    down = m.status()["shards"]["unavailable"]
    plan = m.command("recover", "--all-silent", "--dry-run").stdout
    expect(not down, f"10 s after the deadline {down} of {SHARDS} shards are down, and {plan.count('ALL ITS DATA IS LOST')} of those have no copy. {gap}")
    expect_saved(m.client(), dict(list(saved.items())[:20]), 20, "after the wave")
    return f"every shard serves reads. {gap}"


check(story, private=True)
