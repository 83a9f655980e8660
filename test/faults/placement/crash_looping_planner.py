#!/usr/bin/env python3
"""The node that is its cell's planner crashes again and again: it runs for UP seconds (3), and is started again
DOWN seconds later (0.1, which is the default of systemd; the package sets 1). Nine other machines in nine pools are well, and every standby is ready.
Then three voters of one shard are lost without notice, one at a time, GAP seconds apart (25).

Right (placement.md): each is replaced within seconds, so no saved key is ever out of reach.
Control: another node than the planner crashes in the same way.
"""
from lib import *

UP, DOWN, GAP = (float(os.environ.get(name, default)) for name, default in (("UP", 3), ("DOWN", 0.1), ("GAP", 25)))


def story():
    fleet = Fleet(memory_mb=128)
    names = fleet.spot(range(1, 11))
    fleet.found(24)
    client = fleet.gateway()
    saved = save(client, {f"cart:{i}": os.urandom(1000) for i in range(500)})
    need(fleet.command("wait", "--standbys").returncode == 0, "standbys are missing")
    status = fleet.status()
    looper = next(m["name"] for m in status["machines"] if (m["id"] == status["cells"][0]["planner"]) != CONTROL)
    lost = next(voters for key in saved if looper not in (voters := fleet.voters(key)))[:3]
    seeds = fleet.addresses(n for n in names if n != looper and n not in lost)

    def loop():
        while True:
            with stopping:
                fleet.kill(looper)
                time.sleep(DOWN)
                fleet.node(looper, *fleet.place[looper], at=fleet.address[looper], seeds=seeds)
            time.sleep(UP)
    stopping = threading.Lock()
    threading.Thread(target=loop, daemon=True).start()
    try:
        time.sleep(5)
        for name in lost:
            fleet.kill(name)
            time.sleep(GAP)
            held = [m["replicas"] - m.get("standbys", 0) for m in fleet.status(seeds=seeds).get("machines", []) if m["name"] == name]
            say(f"{GAP:.0f} s after {name} was lost it has {held} voters, and {fleet.health(seeds=seeds)}")
    finally:
        stopping.acquire()
    within(20, lambda: not unread(client, saved), pause=1)
    if trouble := unread(client, saved):
        plan = fleet.command("recover", "--dry-run", *lost, seeds=seeds)
        say(plan.stdout[:600], plan.stderr)
        raise Wrong(f"20 s after the crashes ended, {trouble}")
    return "every key can be read"


check(story)
