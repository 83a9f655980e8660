#!/usr/bin/env python3
"""Two of six nodes are down while the other four crash and restart together RESTARTS (10) times, and every key is overwritten. No disk is copied.
The two return on their own disks. 15 s later the four are reclaimed with 30 s of notice. With the argument `spare`, two new machines join first.

Right: the two catch up, and after the wave every saved key can be read.
Control: the four restart five times."""
from cells import *


def story():
    m = Cells(6, founding=("--cell-machines", 0))
    saved, names = some_keys(m, 60), m.machines()
    rest, away = names[:4], names[4:]
    m.kill(*away)
    for i in range(5 if CONTROL else int(E("RESTARTS", 10))):
        m.kill(*rest)
        for name in rest:
            m.node(name, *m.place[name], at=m.address[name], seeds=m.addresses(names))
        time.sleep(1)
        saved = save(m.client(), dict.fromkeys(saved, b"round %d" % i))
        time.sleep(1)
    for name in away:
        m.restart(name)
    for pool in ["b3", "c3"] if "spare" in sys.argv else []:
        m.add(pool)
    time.sleep(15)
    m.note(m.health())
    m.reclaim(rest, 30)
    time.sleep(33)
    within(15, lambda: not unread(m.client(), saved))
    m.keep()
    if trouble := unread(m.client(), saved):
        m.show()
        m.recover()
        raise Wrong(f"after the wave {trouble}. After recover, {m.missing(saved)} have an older value")
    return "every saved key is read after the wave"


check(story, private=True)
