#!/usr/bin/env python3
"""The on-demand machine that is kept for last goes down early in an upgrade from the last release, while a node of that release still plans.

It is stopped with SIGUSR1, as the manual says. 75 s later the operator restarts the other nodes with the new release.

Right: the format stays, so that there is still a way back.
Control: it is stopped after those restarts. LAST_SPOTKV names the last release.
"""
import lib
from lib import *


def story():
    new, old = lib._binary, shutil.which(os.environ.get("LAST_SPOTKV", ""))
    need(old, "LAST_SPOTKV must name the last release")
    fleet = Fleet(memory_mb=128)

    def stop_last():
        fleet.send(signal.SIGUSR1, last)
        fleet.processes[last].wait(30)
        time.sleep(75)

    lib._binary = old
    spot, (last,) = fleet.spot(range(1, 7)), fleet.on_demand([1])
    fleet.found(16)
    time.sleep(6)
    lib._binary = new
    before = fleet.status()["machines"][0]["formats"]["newest"]
    if not CONTROL:
        stop_last()
    for name in spot:
        fleet.send(signal.SIGUSR1, name)
        fleet.processes[name].wait(30)
        fleet.node(name, *fleet.place[name], at=fleet.address[name], seeds=fleet.addresses(fleet.awake()))
        need(fleet.command("wait", "--machine", name, "--steady", "500ms").returncode == 0, f"{name} did not come back")
    if CONTROL:
        stop_last()
    client = fleet.gateway()
    expect(not within(15, lambda: format_of(client) > before), "the format rose without the machine that was kept for last")
    return "the format stayed"


check(story)
