#!/usr/bin/env python3
"""A seventh machine has been drained, and is empty. The autoscaler begins a round with six orders, and the cloud takes 1.5 s for each. No new machine comes.
Just then the six others get 30 s of notice. The drained machine takes the rescues, as it should. Its link needs about 17 s for all 8 shards.

Right: the machine holds replicas when the round comes to it, so it is left alone, and every shard has a copy after the deadline.
Control: no autoscaler runs.
"""
from cells import *

CLOUD = """cd "$(dirname "$0")"
case $1 in
groups) cat groups.json ;;
grow) touch grown; [ -e "grown-$2" ] || sleep 1.5; touch "grown-$2" ;;
remove) [ "$3" = "$(cat spare.name)" ] && touch removed && kill -9 "$(cat spare.pid)"; true ;;
esac
"""


def story():
    m = Cells(8, founding=("--cell-machines", 0))
    saved, old = save(m.client(), {f"key{i}": os.urandom(50_000) for i in range(300)}), m.machines()
    m.mbit, m.extra = 8, ("--link-mbit", 8)
    spare = m.add("a1")
    need(within(30, lambda: spare in m.held()), "the seventh machine did not join")
    need(m.command("drain", spare).returncode == 0 and within(30, m.healthy), "the drain failed")
    m.limit(spare)
    groups = [{"name": pool, "size": len(m.machines(pool)), "min": 2, "max": 9, "machines": m.machines(pool)} for pool in POOLS]
    for name, text in {"cloud.sh": CLOUD, "groups.json": json.dumps(groups), "spare.name": spare, "spare.pid": str(m.processes[spare].pid)}.items():
        with open(m.path(name), "w") as file:
            file.write(text)
    if not CONTROL:
        Fleet.start(m, "autoscaler", "autoscale", "--seed", m.addresses(old[1:2]), "--exec", f"sh {m.path('cloud.sh')}")
        need(within(10, lambda: os.path.exists(m.path("grown")), pause=0.05), "the autoscaler ordered nothing")
    m.reclaim(old, 30)
    need(within(40, lambda: not set(old) & set(m.address)), "the machines did not go")
    need(m.running(spare), f"{spare} was ended before it had a copy")
    m.unlimit(spare)
    m.mbit, m.extra = 0, ()
    time.sleep(8)
    retired = any(x["name"] == spare and x.get("retired") for x in m.status()["machines"])
    if not CONTROL:
        m.kill("autoscaler")
    shards, plan = m.status()["shards"], m.command("recover", "--all-silent", "--dry-run")
    lost = (plan.stdout + plan.stderr).count("ALL ITS DATA IS LOST")
    finding = (f"{spare} stayed up, and is {'' if retired else 'not '}retired. {shards['unavailable']} of 8 shards are unavailable, "
               f"and `recover` says of {lost} that all their data is lost")
    expect(not lost and not shards["unavailable"], finding)
    return finding


check(story, private=True)
