#!/usr/bin/env python3
"""Six machines are imaged. Every key is overwritten, and they are drained into a second cell (with the argument `same`, into six more of their own).
Their disks are reverted in place behind a cut, so they elect, which the guarantees allow. There a gateway of their own loads data, and their shards split.
With the argument `moves` they take no write, and their machines are drained in turn instead. Then that gateway is stopped, and the cut heals.
Every true voter runs and answers throughout, and none restarts.

Right: 30 s after the cluster has reached them, no gateway gives an overwritten value. Once they are stopped, every gateway serves what the true shards confirmed.
Control: nothing happens behind the cut.
"""
from cells import *


def story():
    same = "same" in sys.argv
    m = Cells(6, founding=("--cell-machines", 0 if same else 6, "--split-mb", "0.1"))
    time.sleep(4)
    keys, old = list(some_keys(m, 60)), m.machines()
    time.sleep(6)
    m.freeze(*old)
    for name in old:
        take_image(m.path(name), m.path(name + ".image"))
    m.wake(*old)
    new = [m.add(pool) for pool in POOLS] if same else m.grow()
    time.sleep(4)
    need((done := m.spotkv("drain", "--seed", m.addresses(new), *old, seconds=80)).returncode == 0, f"drain said {done.stderr}")
    m.kill(*old)
    save(m.client(), {key: b"new" for key in keys})
    time.sleep(5)

    m.network("g1")
    m.cut(old + ["g1"])
    for name in old:
        revert(m.path(name), m.path(name + ".image"))
        m.node(name, *m.place[name], at=m.address[name], seeds=m.addresses(old + new))
    m.gate("g1")
    time.sleep(8)
    if CONTROL:
        time.sleep(20)
    elif "moves" in sys.argv:
        for name in old * 2:
            m.spotkv("drain", "--seed", m.addresses(old), name, seconds=10)
            m.spotkv("drain", "--seed", m.addresses(old), "--cancel", name)
            time.sleep(2)
    else:
        save(m.client("g1"), {f"load{i}": os.urandom(2000) for i in range(400)})
        need(within(60, lambda: m.status(seeds=m.addresses(old))["shards"]["total"] > 9), "nothing split")
    m.kill("g1")
    need(not unread(m.client(), {key: b"new" for key in keys}), "the true shards do not serve")
    m.heal()
    time.sleep(float(E("WAIT", 30)))
    m.gate("g3")
    time.sleep(3)
    for gate in "g0", "g3":
        replies = m.client(gate, "impatient").pipeline([("GET", key) for key in keys])
        expect(all(reply == b"new" or isinstance(reply, Err) for reply in replies), f"{gate} gave an overwritten value, while {m.health()}")
    m.kill(*old)
    m.seeds = m.addresses(new)
    time.sleep(20)

    m.gate("g2")
    time.sleep(3)
    wrong = []
    for gate, words in ("g0", "the gateway that ran throughout"), ("g2", "a new gateway"):
        replies = m.client(gate, "impatient").pipeline([("GET", key) for key in keys])
        errors = [reply for reply in replies if isinstance(reply, Err)]
        if stale := sum(reply != b"new" for reply in replies) - len(errors):
            wrong.append(f"{words} gives an overwritten value for {stale} of {len(keys)} keys")
        if errors:
            wrong.append(f"{words} fails for {len(errors)} ({errors[0]})")
    m.keep()
    expect(not wrong, f"{'; '.join(wrong)}, while {m.health()}")
    return "both gateways serve every confirmed value"


check(story, private=True)
