#!/usr/bin/env python3
"""As former_self_wins.py: six imaged machines are drained into six others, every key is overwritten, and the images elect behind a cut.

There they are drained in turn, and restarted ten times without their marks, which is more than release 0.9 listed. Then the cut heals.
With `ours` their shards split instead, and they are switched off. The true nodes go through five rolling restarts, each followed by two drains that are cancelled.
The cut heals, and the six are switched on again, with live seeds.

Right: 30 s after the cluster has reached them, every gateway serves the values that the true shards confirmed.
If the status says that there are two histories, that holds once the images are stopped, and no wrong value is read before.
Control: the same drains, without the restarts.
"""
from cells import *

lib.TIME_LIMIT = 420


def story():
    m = Cells(6, founding=("--cell-machines", 0, "--split-mb", "0.1"))
    keys, old = list(some_keys(m, 60)), m.machines()
    time.sleep(6)
    m.freeze(*old)
    for name in old:
        take_image(m.path(name), m.path(name + ".image"))
    m.wake(*old)
    new = [m.add(pool) for pool in POOLS]
    time.sleep(4)
    need((done := m.spotkv("drain", "--seed", m.addresses(new), *old, seconds=80)).returncode == 0, f"drain said {done.stderr}")
    m.kill(*old)
    saved = save(m.client(), dict.fromkeys(keys, b"new"))
    time.sleep(5)

    def start(*names):
        for name in names:
            m.node(name, *m.place[name], at=m.address[name], seeds=m.addresses(old + new))

    def drain(side, names):
        for name in names:
            m.spotkv("drain", "--seed", m.addresses(side), name, seconds=10)
            m.spotkv("drain", "--seed", m.addresses(side), "--cancel", name)
            time.sleep(2)

    m.network("g1")
    m.cut(old + ["g1"])
    for name in old:
        revert(m.path(name), m.path(name + ".image"))
    start(*old)
    m.gate("g1")
    time.sleep(8)
    if "ours" not in sys.argv:
        drain(old, old * 2)
        for i in range(10):
            if not CONTROL:
                m.kill(*old)
                for mark in glob.glob("/dev/shm/*/*"):
                    os.remove(mark)
                start(*old)
            time.sleep(3)
            drain(old, [old[i % 6], old[i % 6 - 3]])
    else:
        save(m.client("g1"), {f"load{i}": os.urandom(2000) for i in range(400)})
        need(within(60, lambda: m.status(seeds=m.addresses(old))["shards"]["total"] > 9), "nothing split")
        m.kill(*old)
        for i in range(5):
            for name in [] if CONTROL else new:
                m.send(signal.SIGUSR1, name)
                m.processes[name].wait(30)
                start(name)
                time.sleep(1.5)
            drain(new, [new[i], new[i - 3]])
    m.kill("g1")
    expect_saved(m.client(), saved, 10, "before the cut heals")
    m.heal()
    start(*[name for name in old if not m.running(name)])
    time.sleep(30)
    if "two histories" in m.health():
        say("halted:", m.health())
        replies = m.client(m.gates[0], "impatient").pipeline([("GET", key) for key in keys])
        expect(all(reply == b"new" or isinstance(reply, Err) for reply in replies), "a halted shard gave an overwritten value")
        m.kill(*[name for name in old if m.running(name)])
        time.sleep(20)

    m.gate("g2")
    time.sleep(3)
    wrong = []
    for gate, words in ("g0", "the gateway that ran throughout"), ("g2", "a new gateway"):
        replies = m.client(gate).pipeline([("GET", key) for key in keys])
        errors = [reply for reply in replies if isinstance(reply, Err)]
        if stale := sum(reply != b"new" for reply in replies) - len(errors):
            wrong.append(f"{words} gives an overwritten value for {stale} of {len(keys)} keys")
        if errors:
            wrong.append(f"{words} fails for {len(errors)} ({errors[0]})")
    m.keep()
    expect(not wrong, f"{'; '.join(wrong)}, while {m.health()}")
    return "both gateways serve every confirmed value"


check(story, private=True)
