#!/usr/bin/env python3
"""Six machines are imaged and keep running, and every key is overwritten. The images are started at new addresses behind a cut.
The originals lose power, the cut heals, and they start 3 s apart. With the argument `lost` they never return, and `recover` is run on the images.
With `trusted` they never return, and the images are restarted with --trust-copy.

Right: a new gateway serves what was confirmed. With an argument, nothing is served before the operator's word, and the images' values after it.
Control: the images are not started.
"""
from cells import *

lib.TIME_LIMIT = 240


def story():
    m = Cells(6, founding=("--cell-machines", 0))
    first, originals = some_keys(m, 60), m.machines()
    copies = [name + "c" for name in originals]
    time.sleep(6)
    m.freeze(*originals)
    for name, copy in zip(originals, copies):
        shutil.copytree(m.path(name), m.path(copy))
    m.wake(*originals)
    time.sleep(2)
    saved = save(m.client(), dict.fromkeys(first, b"new"))

    addresses = [m.network(copy) + ":7000" for copy in copies]
    m.cut(copies)
    for name, copy, at in [] if CONTROL else zip(originals, copies, addresses):
        m.node(copy, *m.place[name], at=at, seeds=",".join(addresses + [m.addresses(originals)]))
    # Until the images have heard each other, they send the operator to the originals' planner.
    listed = lambda: {machine["addr"] for machine in m.status(seeds=",".join(addresses)).get("machines") or []}
    need(CONTROL or within(30, lambda: listed() == set(addresses)), "the status never comes from the images")
    expect(CONTROL or not within(25, lambda: m.healthy(seeds=",".join(addresses))), "the images elected by themselves")
    expect(CONTROL or "--trust-copy" in m.spotkv("status", "--seed", ",".join(addresses)).stdout, "the status does not say that they are copies")
    time.sleep(8)
    m.kill("g0", *originals)
    for mark in glob.glob("/dev/shm/*/*"):
        os.remove(mark)
    m.heal()
    if "lost" in sys.argv:
        m.seeds = ",".join(addresses)
        done = m.spotkv("recover", "--seed", m.seeds, "--all-silent", "--accept-data-loss", "--lost-are-off", "--nothing-else-runs")
        say(done.stdout, done.stderr)
        m.gate("g2")
        expect_saved(m.client("g2"), first, 40, "after `recover`")
        return "the images serve only after `recover`"
    if "trusted" in sys.argv:
        m.kill(*copies)
        m.seeds = ",".join(addresses)
        for name, copy, at in zip(originals, copies, addresses):
            m.node(copy, *m.place[name], "--trust-copy", at=at, seeds=m.seeds)
        m.gate("g2")
        expect_saved(m.client("g2"), first, 40, "on the operator's word")
        return "the images serve only on the operator's word"
    for name in originals:
        time.sleep(3)
        m.node(name, *m.place[name], at=m.address[name], seeds=m.addresses(originals))
    time.sleep(40)
    m.gate("g2")
    time.sleep(3)
    replies = m.client("g2").pipeline([("GET", key) for key in saved])
    failed = sum(isinstance(reply, Err) for reply in replies)
    stale = sum(reply != b"new" for reply in replies) - failed
    expect(not stale and not failed, f"of {len(saved)} keys, {stale} have rolled back and {failed} fail, while {m.health()}")
    return "the images did not elect, and every confirmed value is served"


check(story, private=True)
