#!/usr/bin/env python3
"""An on-demand machine is off during an upgrade from ce999f9, in which one old spot machine is reclaimed. The format rises.

Over ten minutes later (AWAY seconds) the machine starts again, with the new release. No process of the old release runs.
Right: the cluster goes on serving. No call fails, neither across tags nor a plain GET or SET.
In the control no machine is reclaimed. PREVIOUS_SPOTKV names the release ce999f9. It takes about 13 minutes.
"""
import lib
from lib import *

AWAY = int(os.environ.get("AWAY", 630))
lib.TIME_LIMIT += AWAY


def story():
    new, old = lib._binary, shutil.which(os.environ.get("PREVIOUS_SPOTKV", ""))
    need(old, "PREVIOUS_SPOTKV must name the release ce999f9")
    fleet = Fleet(memory_mb=128)

    def start(name, binary):
        lib._binary = binary
        fleet.node(name, *fleet.place[name], at=fleet.address[name], seeds=fleet.addresses(fleet.awake()))
        lib._binary = new

    lib._binary = old
    spot, (last,) = fleet.spot(range(1, 9)), fleet.on_demand([1])
    fleet.found(16)
    need(fleet.command("drain", last).returncode == 0, "the drain failed")  # or it would hold the upgrade open
    fleet.send(signal.SIGTERM, last)
    fleet.processes[last].wait(30)
    if not CONTROL:
        fleet.send(signal.SIGTERM, reclaimed := spot.pop())
        fleet.processes[reclaimed].wait(40)
    for name in spot:
        fleet.send(signal.SIGUSR1, name)
        fleet.processes[name].wait(30)
        start(name, new)
        need(fleet.command("wait", "--machine", name, "--steady", "1s").returncode == 0, f"{name} did not come back")
    client = fleet.gateway()
    need(within(100, lambda: format_of(client) >= 6), "the format did not rise")
    time.sleep(AWAY)

    across = Load(client.port, [("MSET", f"a{i}", 1, f"b{i}", 1) for i in range(8)], pause=0.002)
    plain = Load(client.port, [c for i in range(8) for c in (("GET", f"a{i}"), ("SET", f"b{i}", 2))])
    with across, plain:
        time.sleep(2)
        need(not across.errors() + plain.errors(), "calls failed before the machine was started")
        began = time.monotonic()
        start(last, new)
        time.sleep(10)
        need(fleet.running(last), "the machine did not start")
        healthy = fleet.health()
        within(75, lambda: not (across.errors(time.monotonic() - 8) + plain.errors(time.monotonic() - 8)), pause=1)

    def harm(load, what):
        ends = [at + took - began for at, took, reply in load.calls if isinstance(reply, Err)]
        return [f"{len(ends)} {what} failed, for {max(ends):.0f} s ({load.errors()[0]})"] if ends else []
    harms = harm(across, "MSETs") + harm(plain, "plain GETs and SETs")
    expect(not harms, f"a machine came back with the new release, and while {healthy}, " + ", and ".join(harms))
    return "no call failed"


check(story)
