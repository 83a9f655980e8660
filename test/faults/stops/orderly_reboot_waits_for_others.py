#!/usr/bin/env python3
"""All nodes get SIGUSR1 together, and their machines reboot. Every voter of the shards in question returns, and so does every witness.

By default the cluster was founded with two cells, none has been added, and the second stays away.
With the argument `replaced` there is one cell, whose six first machines have died one by one, each replaced and mended before the next.

Right: such a reboot is no power loss, so those shards serve again.
Control: the second cell returns too, or only five machines were replaced.
"""
from cells import *


def story():
    replaced = "replaced" in sys.argv
    m = Cells(12, founding=()) if replaced else Cells(12, founding=(), each=2, cells=2)
    time.sleep(4)
    saved = some_keys(m, 24)
    for name in m.machines()[bool(CONTROL):] if replaced else []:
        m.add(m.pool(name))
        time.sleep(2)
        m.reclaim([name], 0)
        time.sleep(7)
        need(within(30, m.healthy), m.health())
    everyone = m.awake()
    back = everyone if replaced or CONTROL else m.cell(0)
    saved = {key: value for key, value in saved.items() if set(m.voters(key)) <= set(back)}
    m.send(signal.SIGUSR1, *everyone)
    need(within(20, lambda: not m.awake()), "the nodes did not stop")
    for mark in glob.glob("/dev/shm/*/*"):
        os.remove(mark)
    for name in back:
        m.restart(name)
    began = time.monotonic()
    expect_saved(m.client(), saved, float(E("WAIT", 75)), "after all their voters had returned")
    return f"all {len(saved)} keys were served after {time.monotonic() - began:.0f} s"


check(story, private=True)
