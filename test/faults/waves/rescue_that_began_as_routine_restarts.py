"""A rescue that began on a wave's first notice does not resume, so one restart of its receiver loses the shard.

Six machines hold one shard of 15 MB. A seventh, which stays, has a link of 8 Mbit/s, so a copy takes it 17 s. One of the six gets 30 s of notice,
and the other five once the copy has begun, as a rule a second later. After 15 s the seventh's process is killed, and started again at once.
guarantees.md: "A machine that restarts while it fetches a shard goes on from where it was, if its source still runs."
Right: the shard has a copy at the end. Wrong: `recover` finds none.

CONTROL=1 starts the seventh only after all notices, with the same restart. FAULT=pause stops it for 3 s instead, and FAULT=none leaves it alone.
"""
from cells import *


def story():
    m = Cells(1, founding=("--cell-machines", 0))
    saved, old = save(m.client(), {f"key{i}": os.urandom(20_000) for i in range(750)}), m.machines()
    m.mbit, m.extra = 8, ("--link-mbit", 8)
    if not CONTROL:
        m.limit(new := m.add("a3"))
        need(within(30, lambda: new in m.held(), 0.1), "the new machine did not join")
        need(not m.held()[new][1], "the new machine has a copy already")
    first = next((name for name in old if name not in m.locate("key0")["voters"]), old[0])

    def fetched():
        return sum(os.path.getsize(path) for path in glob.glob(m.path(new) + "/replicas/tables/*.tables")) / 1e6
    m.reclaim([first], 30)
    need(CONTROL or within(20, fetched, 0.05), "the first notice began no copy")
    began = time.monotonic()
    m.reclaim([name for name in old if name != first], 30)
    if CONTROL:
        time.sleep(0.7)
        m.limit(new := m.add("a3"))
    time.sleep(began + 15 - time.monotonic())
    need(8 < (before := fetched()) < 14.9, f"the new machine has fetched {before:.1f} MB")
    if E("FAULT") == "pause":
        m.freeze(new)
        time.sleep(3)
        m.wake(new)
    elif E("FAULT") != "none":
        m.kill(new)
        m.restart(new)
    time.sleep(2)
    after = fetched()
    need(within(40, lambda: not set(old) & set(m.address)), "the machines did not go")
    m.unlimit(new)
    time.sleep(8)
    plan = m.command("recover", "--all-silent", "--dry-run")
    progress = f"the new machine had {before:.1f} of 15 MB before the fault, and {after:.1f} MB 2 s after it"
    expect("ALL ITS DATA IS LOST" not in plan.stdout + plan.stderr, f"`recover` finds nothing of the shard, which had {len(saved)} confirmed keys: {progress}")
    need(plan.returncode == 0, f"recover failed: {plan.stderr}")
    return f"the shard has a copy: {progress}"


check(story, private=True)
