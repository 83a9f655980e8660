"""One holder with a slow link loses shards that five other holders could have sent in a second.

Six machines hold 8 shards, of 24 MB in all. The link of the only one in zone a falls to 2 Mbit/s, as beside a noisy neighbour. All other links are unlimited.
All six get 30 s of notice, and a replacement joins in zone a two seconds later.
P27: a shard is lost despite notice only if no machine outlasts its last holder long enough, or none has room.
Right: every shard has a copy at the end. Wrong: `recover` finds none of some.

CONTROL=1 leaves the link alone. FAULT=dead kills that holder instead. REFUGES=a3,a4 starts more replacements.
"""
from cells import *

SHARDS, REFUGES = int(E("SHARDS", 8)), E("REFUGES", "a3").split(",")


def story():
    m = Cells(SHARDS, founding=("--cell-machines", 0), pools=["a1", "b1", "c1", "b2", "c2", "b3"])
    saved, old = save(m.client(), {f"key{i}": os.urandom(40_000) for i in range(600)}), m.machines()
    slow = m.machines("a")[0]
    if E("FAULT") == "dead":
        m.kill(slow)
    elif not CONTROL:
        m.mbit = E("MBIT", 2)
        m.limit(slow)
        m.mbit = 0
    time.sleep(float(E("SLOW_FOR", 5)))
    m.reclaim(old, 30)
    time.sleep(2)
    new, progress = [m.add(pool) for pool in REFUGES], []
    while set(old) & set(m.address):
        time.sleep(3)
        progress.append(round(sum(os.path.getsize(path) for name in new for path in glob.glob(m.path(name) + "/replicas/tables/*.tables")) / 1e6))
    time.sleep(8)
    plan = m.command("recover", "--all-silent", "--dry-run")
    lost, shards = (plan.stdout + plan.stderr).count("ALL ITS DATA IS LOST"), m.status().get("shards") or {}
    facts = f"{shards.get('parked')} are parked and {shards.get('unavailable')} unavailable. The replacements' MB, every 3 s: {progress}"
    expect(not lost, f"`recover` finds nothing of {lost} of {SHARDS} shards, which had {len(saved)} confirmed keys in all. {facts}")
    need(plan.returncode == 0, f"recover failed: {plan.stderr}")
    return f"every shard has a copy. {facts}"


check(story, private=True)
