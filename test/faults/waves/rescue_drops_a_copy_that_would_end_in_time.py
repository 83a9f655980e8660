"""With no fault but notices, a rescue throws away a copy that would have ended in time, twice, and loses the shard.

Six machines hold one shard, whose recent values compress to 45%, as JSON does. No checkpoint has stored them, so the shard's stated size is 10 MB,
while its snapshot has 4.5 MB. A client counts 20 times a second. All six get 30 s of notice. The one replacement has a link of 2 Mbit/s, which needs about 21 s for that.
P27: a shard is lost despite notice only if no machine outlasts its last holder long enough.
Right: the shard has a copy at the end. Wrong: `recover` finds none.

CONTROL=1 writes only the values' random parts, so the same bytes cross the link.
"""
from cells import *

TEXT = b"" if CONTROL else b'{"item":"pizza","count":1},' * 356


def count(client):
    while True:
        if client.socket:
            client("INCR", f"counter{random.randrange(1000)}")
        time.sleep(0.05)


def story():
    m = Cells(1, founding=("--cell-machines", 0), extra=("--memory-mb", 1024))
    saved, old = save(m.client(), {f"key{i}": TEXT + os.urandom(8000) for i in range(560)}), m.machines()
    need(within(30, m.healthy), "the loaded cluster is not healthy")
    time.sleep(3)
    say("stated MB:", max(machine.get("bytes", 0) for machine in m.status()["machines"]) / 1e6)
    threading.Thread(target=count, args=(m.client(),), daemon=True).start()
    m.mbit, m.extra = 2, ("--link-mbit", 2)
    m.reclaim(old, 30)
    time.sleep(1)
    m.limit(new := m.add("a3"))
    progress = []
    while set(old) & set(m.address):
        time.sleep(2)
        progress.append(round(max([0, *(entry.stat().st_size for entry in os.scandir(m.path(new) + "/replicas/tables"))]) / 1e6, 1))
    m.unlimit(new)
    time.sleep(8)
    plan = m.command("recover", "--all-silent", "--dry-run")
    expect("ALL ITS DATA IS LOST" not in plan.stdout + plan.stderr,
           f"`recover` finds nothing of the shard, which had {len(saved)} confirmed keys. The replacement's MB, every 2 s: {progress}")
    need(plan.returncode == 0, f"recover failed: {plan.stderr}")
    return f"the shard has a copy. The replacement's MB, every 2 s: {progress}"


check(story, private=True)
