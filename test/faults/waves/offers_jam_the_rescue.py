#!/usr/bin/env python3
"""All six holders of 1,000 nearly empty shards get 30 s of notice. Three new machines stay, each on a link of 4 Mbit/s.
A first copy of every shard takes about 5 MB in all, and those links carry 45 MB in that time. SHARDS and MBIT set the sizes.

Right (P6, P27): every saved key can be read once the machines have gone.
Control: 200 shards on the same links, which hold 15 MB of data.
With the argument `leaderless` there are 2,000 shards, and four holders die at once. `recover` must then find a copy of each.
With the argument `thin` the links have 1 Mbit/s. That is too little to keep all shards in service, but `recover` must find a copy of each.
"""
from cells import *

LEADERLESS = "leaderless" in sys.argv
THIN = "thin" in sys.argv
SHARDS = int(E("SHARDS", 200 if CONTROL else 2000 if LEADERLESS else 1000))


def received_mb(names):
    return sum(int(line.split()[9]) for line in open("/proc/net/dev") if line.split()[0][1:-1] in names) / 1e6


def story():
    m = Cells(SHARDS, founding=())
    saved, old = some_keys(m, 300), m.machines()
    if CONTROL:
        save(m.client(), {f"ballast{i}": os.urandom(25_000) for i in range(600)})
    new = [m.add(pool) for pool in POOLS[:3]]
    need(within(30, lambda: set(new) <= set(m.held())), "the new machines did not join")
    m.mbit = int(E("MBIT", 1 if THIN else 4))
    for name in new:
        m.limit(name)
    time.sleep(3)
    before = received_mb(new)
    if LEADERLESS:
        for name in old[:4]:
            m.kill(name)
        old = old[4:]
    m.reclaim(old, 30)
    need(within(40, lambda: not set(old) & set(m.address)), "the machines did not go")
    took = f"the machines that stay received {received_mb(new) - before:.0f} MB"
    for name in new:
        m.unlimit(name)
    time.sleep(8)
    plan = m.command("recover", "--all-silent", "--dry-run")
    lost = (plan.stdout + plan.stderr).count("ALL ITS DATA IS LOST")
    if LEADERLESS or THIN:
        need(plan.returncode == 0, f"recover failed: {plan.stderr}")
        expect(not lost, f"{took}, and `recover` finds nothing of {lost} of {SHARDS} shards")
        return f"every shard has a copy, and {took}"
    expect_saved(m.client(), saved, 5, f"after the wave, {took}, `recover` finds nothing of {lost} of {SHARDS} shards, and")
    return f"every key outlasted the wave, and {took}"


check(story, private=True)
