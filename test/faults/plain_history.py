#!/usr/bin/env python3
"""Bursts of plain reads and writes, of mixed sizes and more than the caches hold, go through three gateways while the busiest voters fail in turn.

Right: every read gives a whole and current value of its own key, and all shards are healthy afterwards.
TICK is always, never, or mixed for a draw at each start. UPGRADE=1 begins on LAST_SPOTKV, and one gateway stays on it. The control has no faults.
"""
from market import *

LENGTH, SEED, TICK = int(E("SECONDS_", 45)), int(E("SEED", random.randrange(10**6))), E("TICK", "always")
lib.TIME_LIMIT = LENGTH + 190
dice = random.Random(SEED)


class Ticking(Market):
    def start(self, name, *words, **variables):
        super().start(name, *words, SPOTKV_TICK=dice.choice(["always", "never"]) if TICK == "mixed" else TICK, **variables)


def fault(m, kind, name):
    m.note(kind, name)
    end = time.time() + dice.uniform(0.5, 4)
    if kind in ("kill", "old", "empty"):
        if kind == "old":
            m.freeze(name)
            take_image(m.path(name), m.path("earlier"))
            m.wake(name)
            time.sleep(3)
        m.kill(name)
        if kind == "empty":
            shutil.rmtree(m.path(name))
        if kind == "old":
            revert(m.path(name), m.path("earlier"))
        time.sleep(dice.choice([0, 2]))
        m.restart(name)
    elif kind in ("pause", "starve"):
        while time.time() < end:
            m.freeze(name)
            time.sleep(max(0, end - time.time()) if kind == "pause" else dice.uniform(0, 0.15))
            m.wake(name)
            time.sleep(0.02)
    else:
        m.cut({"cut": [name], "cut from nodes": [name, *m.gates], "cut with a gateway": [name, f"g{'abc'.index(m.pool(name)[0])}"]}[kind])
        time.sleep(max(0, end - time.time()))
        m.heal()


def story():
    need(not E("UPGRADE") or E("LAST_SPOTKV"), "LAST_SPOTKV must name the last release")
    m = Ticking(dict.fromkeys(("a1", "a2", "b1", "b2", "c1", "c2"), 1), 12, on_demand=1, gateways=3, binary=E("UPGRADE") and E("LAST_SPOTKV"), flags=("--memory-mb", 64))
    os.environ["SPOT_LOAD"] = m.path("plain_load")
    system("go", "build", "-o", m.path("plain_load"), os.path.join(HERE, "testdata", "plain_load.go"))
    m.traffic()
    m.binary, old, kinds = lib._binary, ["g0", *dice.sample(m.machines(), 7), "g1"] if E("UPGRADE") else [], []
    while old or time.time() < m.began + LENGTH:
        if old:
            m.note("upgrade", name := old.pop(0))
            m.kill(name)
            (m.gate if name in m.gates else m.restart)(name)
        time.sleep(1)
        place = m.locate(f"k{dice.randrange(48)}")
        if CONTROL or place.get("leader") not in m.address:
            continue
        kinds = kinds or dice.sample(["kill", "old", "empty", "pause", "starve", "cut", "cut from nodes", "cut with a gateway"], 8)
        if (kind := kinds.pop()) not in ("old", "empty") or within(8, m.healthy):
            name = dice.choice([place["leader"], dice.choice(m.machines())])
            fault(m, kind, name)
    expect(within(60, m.healthy), f"seed {SEED}: a minute after the faults, {m.health()}")
    return f"seed {SEED}: {m.verdict()}"


check(story, private=True)
