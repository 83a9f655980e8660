#!/usr/bin/env python3
"""All six machines get 30 s of notice, and their replacements start late in it. There is no other fault.

By default three start 9.5 s before the end, on links of 8 Mbit/s, and there are 1,000 shards with 2 MB in all.
Right (P6, P27): every saved key can be read once the machines have gone, with no `recover`.
With the argument `writes` there are 400 shards, and six start 18 s before the end, in time for four copies of each.
Right (P5): no write is refused either.
Control: the replacements have just as long, but the notice begins as they start, so no node takes its leaders for late.
SHARDS, MB, MBIT, NEW and LEFT set the sizes.
"""
from cells import *

WRITES = "writes" in sys.argv
SHARDS, MB, MBIT, NEW = (int(E(k, v)) for k, v in zip(("SHARDS", "MB", "MBIT", "NEW"), (400, 40, 40, 6) if WRITES else (1000, 2, 8, 3)))
LEFT = float(E("LEFT", 18 if WRITES else 9.5))


def story():
    m = Cells(SHARDS, founding=(), mbit=MBIT)
    client, saved, old = m.client(), {f"key{i}": os.urandom(MB * 500) for i in range(2000)}, m.machines()
    keys = list(saved)
    for i in range(0, len(keys), 50):
        need(within(20, lambda: set(client.pipeline([("SET", k, saved[k]) for k in keys[i:i + 50]])) == {"OK"}), "the keys were not saved")
    time.sleep(5)
    for name in old:
        m.limit(name)
    replies = []

    def write():
        c = m.client()
        while old[0] in m.address:
            replies.append(c("SET", f"w{random.randrange(10000)}", 1))
            time.sleep(0.1)
    time.sleep(1.05 - time.time() % 1)
    m.reclaim(old, int(LEFT) if CONTROL else 30)
    for _ in range(10):
        threading.Thread(target=write, daemon=True).start()
    time.sleep(max(0, m.notices[m.ip[old[0]]] - LEFT - time.time()))
    new = []
    for pool in POOLS[:NEW]:
        m.network(f"n{m.count + 1}")
        m.limit(f"n{m.count + 1}")
        new.append(m.add(pool))
    m.seeds = m.addresses(new)
    while set(old) & set(m.address):
        time.sleep(2)
        m.note({k: v for k, v in (m.status().get("shards") or {}).items() if k in ("parked", "unavailable", "by_safe_copies")})
    received = sum(int(line.split()[9]) for line in open("/proc/net/dev") if line.split()[0][1:-1] in new) / 1e6
    refused = sum(isinstance(r, Err) for r in replies)
    for name in new:
        m.unlimit(name)
    time.sleep(7)
    m.keep()
    plan = m.command("recover", "--all-silent", "--dry-run")
    lost = (plan.stdout + plan.stderr).count("ALL ITS DATA IS LOST")
    how = (f"{refused} of {len(replies)} writes failed, the replacements received {received:.0f} MB, "
           f"{m.status()['shards']['unavailable']} of {SHARDS} shards are unavailable, `recover` finds nothing of {lost}")
    expect(not m.status()["shards"]["unavailable"], how)
    expect_saved(m.client(), saved, 0, f"after the wave {how}, and")
    expect(not (WRITES and refused), how)
    return how


check(story, private=True)
