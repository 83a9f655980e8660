#!/usr/bin/env python3
"""The folders of six machines of the last release are copied. The originals are upgraded one by one, every key is overwritten, and they lose power.
The copies are started with this release, at new addresses and cut off. Later the cut heals, and the originals return 3 s apart.

Right: the copies serve nothing without the operator's word, and in the end a new gateway serves what was confirmed.
Control: the copies are made after the upgrade. LAST_SPOTKV names the last release.
"""
import lib
from cells import *

lib.TIME_LIMIT = 240


def story():
    this, last = lib._binary, shutil.which(E("LAST_SPOTKV", ""))
    need(last, "LAST_SPOTKV must name the last release")
    lib._binary = last
    m = Cells(6, founding=("--cell-machines", 0))
    keys, originals = list(some_keys(m, 60)), m.machines()
    copies = [name + "c" for name in originals]

    def take_copies():
        time.sleep(6)
        m.freeze(*originals)
        for name, copy in zip(originals, copies):
            system("cp", "-r", m.path(name), m.path(copy))
        m.wake(*originals)
        time.sleep(2)

    if not CONTROL:
        take_copies()
    lib._binary = m.binary = this
    for name in originals:
        m.send(signal.SIGUSR1, name)
        m.processes[name].wait(30)
        m.node(name, *m.place[name], at=m.address[name], seeds=m.addresses(originals))
        need(m.command("wait", "--machine", name, "--steady", "1s").returncode == 0, f"{name} did not come back")
    m.kill("g0")
    m.gate("g0")
    need(within(30, lambda: format_of(m.client()) >= 8), "the upgrade did not finish")
    if CONTROL:
        take_copies()
    saved = save(m.client(), dict.fromkeys(keys, b"new"))

    addresses = [m.network(copy) + ":7000" for copy in copies]
    m.cut(copies)
    for name, copy, at in zip(originals, copies, addresses):
        m.node(copy, *m.place[name], at=at, seeds=",".join(addresses + [m.addresses(originals)]))
    # At first the copies name an original as their planner, and the operator reaches that one too.
    listed = lambda: {machine["addr"] for machine in m.status(seeds=",".join(addresses)).get("machines") or []}
    need(within(30, lambda: listed() == set(addresses)), "the status never comes from the copies")
    elected = within(25, lambda: m.healthy(seeds=",".join(addresses)))
    time.sleep(8)
    m.kill("g0", *originals)
    for mark in glob.glob("/dev/shm/*/*"):
        os.remove(mark)
    m.heal()
    for name in originals:
        time.sleep(3)
        m.node(name, *m.place[name], at=m.address[name], seeds=m.addresses(originals))
    time.sleep(40)
    m.gate("g2")
    time.sleep(3)
    replies = m.client("g2").pipeline([("GET", key) for key in saved])
    failed = sum(isinstance(reply, Err) for reply in replies)
    stale = sum(reply != b"new" for reply in replies) - failed
    m.keep()
    expect(not (elected or stale or failed), f"the copies {'elected' if elected else 'did not elect'}. Of {len(saved)} keys, {stale} have rolled back and {failed} fail, while {m.health()}")
    return "the copies did not elect, and every confirmed value is served"


check(story, private=True)
