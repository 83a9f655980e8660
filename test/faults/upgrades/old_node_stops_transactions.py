#!/usr/bin/env python3
"""The last node of the old release, an on-demand one, is stopped. The format rises without it, and clients use MSET across tags.

That machine is then started once more, still with the old release. It refuses to run, as it should, and holds no replica.
Right: the cluster goes on serving. No call fails, neither across tags nor a plain GET or SET.
The control starts it with the new release. LAST_SPOTKV names the last release.
"""
import lib
from lib import *


def story():
    new, old = lib._binary, shutil.which(os.environ.get("LAST_SPOTKV", ""))
    need(old, "LAST_SPOTKV must name the last release")
    fleet = Fleet()

    def start(name, binary):
        lib._binary = binary
        fleet.node(name, *fleet.place[name], at=fleet.address[name], seeds=fleet.addresses(fleet.awake()))
        lib._binary = new

    lib._binary = old
    spot, (last,) = fleet.spot(range(1, 9)), fleet.on_demand([1])
    fleet.found(16)
    for name in spot:
        fleet.send(signal.SIGUSR1, name)
        fleet.processes[name].wait(30)
        start(name, new)
        need(fleet.command("wait", "--machine", name, "--steady", "1s").returncode == 0, f"{name} did not come back")
    need(fleet.command("drain", last).returncode == 0, "the drain failed")  # or it would hold the upgrade open
    fleet.send(signal.SIGTERM, last)
    fleet.processes[last].wait(40)
    client = fleet.gateway()
    need(within(100, lambda: format_of(client) >= 8), "the format did not rise")
    time.sleep(6)

    across = Load(client.port, [("MSET", f"a{i}", 1, f"b{i}", 1) for i in range(8)], pause=0.002)
    plain = Load(client.port, [c for i in range(8) for c in (("GET", f"a{i}"), ("SET", f"b{i}", 2))])
    with across, plain:
        time.sleep(2)
        need(not across.errors() + plain.errors(), "calls failed before the old node was started")
        began = time.monotonic()
        start(last, new if CONTROL else old)
        time.sleep(10)
        need(fleet.running(last) == CONTROL, "the old release did not stop, or the new one did")
        healthy = fleet.health()
        within(75, lambda: not (across.errors(time.monotonic() - 8) + plain.errors(time.monotonic() - 8)), pause=1)

    def harm(load, what):
        ends = [at + took - began for at, took, reply in load.calls if isinstance(reply, Err)]
        return [f"{len(ends)} {what} failed, for {max(ends):.0f} s ({load.errors()[0]})"] if ends else []
    harms = harm(across, "MSETs") + harm(plain, "plain GETs and SETs")
    expect(not harms, f"the old node ran for a moment, and while {healthy}, " + ", and ".join(harms))
    return "no call failed"


check(story)
