#!/usr/bin/env python3
"""Every machine of a spot fleet in nine pools has a rebalance recommendation. None is told to stop. Three crash for good, GAP (4.5) s apart.

Right: as without hints, each is replaced before the next goes, and no shard is lost.
Control: one machine has no hint."""
from market import *


def story():
    m = Market({zone + n: 1 for n in "123" for zone in "abc"}, 48, gateways=1)
    need(within(40, lambda: m.status()["shards"]["standbys"] == 48), "the standbys are not ready")
    names = m.machines()
    m.hints.update(m.ip[n] for n in names[1 if CONTROL else 0:])
    time.sleep(15)
    status = m.status()
    planners = json.dumps([status.get("planner"), [c.get("planner") for c in status.get("cells") or []]])
    victims = [x["name"] for x in status["machines"] if x["name"] != names[0] and x["name"] not in planners and str(x.get("id")) not in planners][-3:]
    say("planner", planners, "victims", victims)
    for name in victims:
        m.kill(name)
        began = time.monotonic()
        if E("ONE"):
            within(10, lambda: not m.healthy())
            within(40, m.healthy)
            return f"healthy after {time.monotonic() - began:.1f} s"
        time.sleep(float(E("GAP", 4.5)))
    expect(within(40, lambda: (s := m.status().get("shards")) and not s["unavailable"] and s["healthy"] > 24), f"{m.status().get('shards', {}).get('unavailable')} of 48 shards are unavailable: {m.health()}")
    return m.health()


check(story, private=True)
