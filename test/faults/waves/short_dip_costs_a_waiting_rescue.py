"""A dip of 2.5 s in the receiver's link makes a rescue throw away a third of a copy that would have ended in time, and the shard is lost.

Six machines hold two shards of 10 MB, which do not compress. A client counts 20 times a second. All six get 30 s of notice.
The one replacement has a link of 8 Mbit/s, and takes the shards in turn. While the second arrives, the link falls to 1.5 Mbit/s for 2.5 s.
P27: a shard is lost despite notice only if no machine outlasts its last holder long enough.
Right: every shard has a copy at the end. Wrong: `recover` finds none of one.

CONTROL=1 has the same dip while the first shard arrives.
"""
from cells import *

DIP_AT = 6e6 if CONTROL else float(E("DIP_AT_MB", 13.6)) * 1e6


def count(client):
    while client.socket:
        client("INCR", f"counter{random.randrange(1000)}")
        time.sleep(0.05)


def story():
    m = Cells(2, founding=("--cell-machines", 0), extra=("--memory-mb", 1024))
    saved, old = save(m.client(), {f"key{i}": os.urandom(8000) for i in range(2550)}), m.machines()
    need(within(30, m.healthy), "the loaded cluster is not healthy")
    threading.Thread(target=count, args=(m.client(),), daemon=True).start()
    time.sleep(3)
    m.mbit, m.extra = 8, ("--link-mbit", 8)
    m.reclaim(old, 30)
    time.sleep(0.5)
    m.limit(new := m.add("a3"))

    def arrived():
        try:
            return sum(entry.stat().st_size for entry in os.scandir(m.path(new) + "/replicas/tables"))
        except OSError:
            return 0

    def rate(mbit):
        system("tc", "qdisc", "change", "dev", "v" + new, "root", "tbf", "rate", f"{mbit}mbit", "burst", "140kb", "latency", "50ms")
    progress, dipped, tick = [], False, time.monotonic()
    while set(old) & set(m.address):
        time.sleep(0.1)
        if not dipped and arrived() > DIP_AT:
            rate(1.5)
            m.later(2.5, lambda: rate(8))
            dipped = True
            progress.append("(dip)")
        if time.monotonic() - tick > 1:
            tick += 1
            progress.append(round(arrived() / 1e6, 1))
    m.unlimit(new)
    time.sleep(8)
    m.keep()
    plan = m.command("recover", "--all-silent", "--dry-run")
    lost, facts = (plan.stdout + plan.stderr).count("ALL ITS DATA IS LOST"), f"The replacement's MB, each second: {' '.join(map(str, progress))}"
    expect(not lost, f"`recover` finds nothing of {lost} of 2 shards, which had {len(saved)} confirmed keys in all. {facts}")
    need(plan.returncode == 0, f"recover failed: {plan.stderr}")
    return f"every shard has a copy. {facts}"


check(story, private=True)
