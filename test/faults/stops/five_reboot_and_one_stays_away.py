#!/usr/bin/env python3
"""In a cell of five, some machines get SIGUSR1 at once and are rebooted. One machine is lost meanwhile. REBOOTED (2) is how many, and MACHINES (5) the cell's size.

Right: every saved key is served. Release 0.9 promised that such a reboot is no power loss, and a shard outlasts one lost voter.
Control: the machines keep their memory.
"""
from cells import *


def story():
    m = Cells(6, founding=("--cell-machines", 0), pools=POOLS[:int(E("MACHINES", 5))])
    saved, machines = some_keys(m, 60), m.machines()
    rebooted, lost = machines[:int(E("REBOOTED", 2))], machines[-1]
    time.sleep(5)
    m.send(signal.SIGUSR1, *rebooted)
    for name in rebooted:
        m.processes[name].wait(30)
    m.kill(lost)
    for mark in [] if CONTROL else glob.glob("/dev/shm/*/*"):
        os.remove(mark)
    for name in set(rebooted) - {lost}:
        m.node(name, *m.place[name], at=m.address[name], seeds=m.addresses(machines))
    expect_saved(m.client(), saved, 40, "after the reboot")
    return "every saved key is served"


check(story, private=True)
