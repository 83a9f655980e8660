"""With the feed on, a rescue again keeps a slow source, and loses shards that five other holders could have sent in a second.

This is waves/slow_source_keeps_its_rescues.py with a running shipper, and with nodes of little memory, so that the rows are in tables.
P27: a shard is lost despite notice only if no machine outlasts its last holder long enough, or none has room.
Right: every shard has a copy at the end. Wrong: `recover` finds none of some.

CONTROL=1 has no feed.
"""
import feeds
from cells import *

SHARDS = 2


def story():
    m = Cells(SHARDS, founding=("--cell-machines", 0), pools=["a1", "b1", "c1", "b2", "c2", "b3"], extra=("--memory-mb", 64))
    if not CONTROL:
        m.network("shipper")
        feed = feeds.Feed(m)
        feed.ship()
        feed.await_base()
    saved, old = save(m.client(), {f"key{i}": os.urandom(40_000) for i in range(700)}), m.machines()
    time.sleep(5)
    m.mbit = 2
    m.limit(m.machines("a")[0])
    m.mbit = 0
    time.sleep(3)
    m.reclaim(old, 30)
    time.sleep(2)
    new, progress = m.add("a3"), []
    while set(old) & set(m.address):
        time.sleep(3)
        progress.append(round(sum(map(os.path.getsize, glob.glob(m.path(new) + "/replicas/tables/*.tables"))) / 1e6))
    time.sleep(8)
    plan = m.command("recover", "--all-silent", "--dry-run")
    lost, facts = (plan.stdout + plan.stderr).count("ALL ITS DATA IS LOST"), f"The replacement's MB, every 3 s: {progress}"
    expect(not lost, f"`recover` finds nothing of {lost} of {SHARDS} shards, which had {len(saved)} confirmed keys in all. {facts}")
    need(plan.returncode == 0, f"recover failed: {plan.stderr}")
    return f"every shard has a copy. {facts}"


check(story, private=True)
