#!/usr/bin/env python3
"""As last_old_node_away.py, but the machine that is kept for last is shut down as by a plain reboot, with SIGTERM.

It starts again with the old release, 70 s after its node has ended.
Right: it rejoins, and another node can go back to the old release too.
Control: it is stopped with SIGUSR1. LAST_SPOTKV names the last release.
"""
import lib
from lib import *


def story():
    new, old = lib._binary, shutil.which(os.environ.get("LAST_SPOTKV", ""))
    need(old, "LAST_SPOTKV must name the earlier release")
    fleet = Fleet()

    def restart(name, binary):
        if fleet.running(name):
            fleet.send(signal.SIGUSR1, name)
            fleet.processes[name].wait(30)
        lib._binary = binary
        fleet.node(name, *fleet.place[name], at=fleet.address[name], seeds=fleet.addresses(fleet.awake()))
        lib._binary = new

    def last_line(name):
        with open(fleet.path(name + ".log")) as log:
            return log.read().splitlines()[-1]

    lib._binary = old
    spot, (last,) = fleet.spot(range(1, 7)), fleet.on_demand([1])
    fleet.found(8)
    for name in spot:
        restart(name, new)
        need(fleet.command("wait", "--machine", name, "--steady", "1s").returncode == 0, f"{name} did not come back")

    fleet.send(signal.SIGUSR1 if CONTROL else signal.SIGTERM, last)
    fleet.processes[last].wait(45)
    time.sleep(70)
    for name in last, spot[0]:
        restart(name, old)
        time.sleep(6)
    stopped = [f"{name} stops ({last_line(name)})" for name in (last, spot[0]) if not fleet.running(name)]
    expect(not stopped, "the last node was never upgraded, and the way back is closed: " + "; ".join(stopped))
    need(within(40, fleet.healthy), "the cluster did not get healthy")
    return "both nodes run the old release"


check(story)
