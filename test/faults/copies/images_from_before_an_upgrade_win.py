#!/usr/bin/env python3
"""Six machines of the last release are imaged, and then upgraded one by one. They are drained into six others, and every key is overwritten.
The images are started behind a cut, with the release that they had, and no client touches them. One is stopped by SIGTERM, and then all are switched off.
The cut heals, and five of them are started with this release and live seeds.
Every true voter runs and answers throughout, and none of the imaged machines is a member any longer.

Right: 30 s after the cluster has reached them, every gateway serves the values that the true shards confirmed.
If the status says that there are two histories, that holds once the images are stopped, and no wrong value is read before.
Control: the images are taken just after the upgrade. LAST_SPOTKV names the last release.
"""
import lib
from cells import *


def story():
    this, last = lib._binary, shutil.which(E("LAST_SPOTKV", ""))
    need(last, "LAST_SPOTKV must name the last release")
    lib._binary = last
    m = Cells(6, founding=("--cell-machines", 0))
    keys, old = list(some_keys(m, 60)), m.machines()

    def take_images():
        time.sleep(6)
        m.freeze(*old)
        for name in old:
            take_image(m.path(name), m.path(name + ".image"))
        m.wake(*old)

    def roll():
        for name in old:
            m.send(signal.SIGUSR1, name)
            m.processes[name].wait(30)
            m.node(name, *m.place[name], at=m.address[name], seeds=m.addresses(old))
            need(m.command("wait", "--machine", name, "--steady", "1s").returncode == 0, f"{name} did not come back")

    if not CONTROL:
        take_images()
    lib._binary = m.binary = this
    roll()
    m.kill("g0")
    m.gate("g1")
    m.gates = ["g1"]
    need(within(30, lambda: format_of(m.client("g1")) >= 8), "the upgrade did not finish")
    if CONTROL:
        take_images()
    new = [m.add(pool) for pool in POOLS]
    time.sleep(4)
    need((done := m.spotkv("drain", "--seed", m.addresses(new), *old, seconds=80)).returncode == 0, f"drain said {done.stderr}")
    m.kill(*old)
    saved = save(m.client("g1"), dict.fromkeys(keys, b"new"))
    time.sleep(5)

    def start(names):
        for name in names:
            m.node(name, *m.place[name], at=m.address[name], seeds=m.addresses(old + new))

    m.cut(old)
    for name in old:
        revert(m.path(name), m.path(name + ".image"))
    m.binary = this if CONTROL else last
    start(old)
    need(within(40, lambda: m.healthy(seeds=m.addresses(old))), "the images did not elect")
    m.send(signal.SIGTERM, old[5])
    time.sleep(8)
    m.kill(*old)
    need(not unread(m.client("g1"), saved), "the true shards do not serve")
    m.heal()
    m.binary = this
    start(old[:5])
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
    for gate, words in ("g1", "the gateway that ran throughout"), ("g2", "a new gateway"):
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
