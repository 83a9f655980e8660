"""With no fault but notices, a shard is lost because its only copy is fetched from a machine that goes before the copy can end.

Six machines hold one shard of 10.5 MB. Zones a and b get 30 s of notice, and zone c gets its 30 s ten seconds later. A replacement joins in zone a
at 21 s. Its link of 8 Mbit/s needs 12 s for the copy, and the holders in zone c last for 20 s more.
P27: a shard is lost despite notice only if no machine outlasts its last holder long enough.
Right: the shard has a copy at the end. Wrong: `recover` finds none.

CONTROL=1 puts the replacement in zone c.
"""
from cells import *


def story():
    m = Cells(1, founding=("--cell-machines", 0))
    saved, old = save(m.client(), {f"key{i}": os.urandom(20_000) for i in range(525)}), m.machines()
    m.mbit, m.extra = 8, ("--link-mbit", 8)
    m.reclaim(m.machines("a", "b"), 30)
    time.sleep(10)
    m.reclaim(m.machines("c"), 30)
    time.sleep(11)
    m.limit(new := m.add("c3" if CONTROL else "a3"))
    progress = []
    while set(old) & set(m.address):
        time.sleep(2)
        progress.append(round(max([0, *(entry.stat().st_size for entry in os.scandir(m.path(new) + "/replicas/tables"))]) / 1e6))
    m.unlimit(new)
    time.sleep(8)
    plan = m.command("recover", "--all-silent", "--dry-run")
    expect("ALL ITS DATA IS LOST" not in plan.stdout + plan.stderr,
           f"`recover` finds nothing of the shard, which had {len(saved)} confirmed keys. The replacement's MB, every 2 s: {progress}")
    need(plan.returncode == 0, f"recover failed: {plan.stderr}")
    return f"the shard has a copy. The replacement's MB, every 2 s: {progress}"


check(story, private=True)
