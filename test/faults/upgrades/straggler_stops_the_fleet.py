#!/usr/bin/env python3
"""A cluster of release 0.2 is upgraded by one stop, as the changelog says. One on-demand machine is down meanwhile, and keeps the old program.
The other six serve on the new release. Then the seventh comes back, still old.

Right: one mistake costs one node. The six go on serving.
Control: it comes back on the new release. OLD_SPOTKV must name a release from before 0.6, such as 16adb7a.
"""
import lib
from lib import *


def story():
    new, old = lib._binary, shutil.which(os.environ.get("OLD_SPOTKV", ""))
    need(old, "OLD_SPOTKV must name release 0.2")
    lib._binary, fleet = old, Fleet()
    names, late = fleet.spot(range(6)), fleet.on_demand([0])[0]
    fleet.found(8)
    fleet.seeds = fleet.addresses(names + [late])
    saved = save(fleet.gateway(), {f"key{i}": b"x" for i in range(100)})
    fleet.send(signal.SIGUSR1, late, *names)
    need(within(15, lambda: not fleet.awake()), "the old nodes did not stop")
    lib._binary = new
    for name in names:
        fleet.restart(name)
    need(within(60, fleet.healthy), f"the upgraded cluster is not healthy: {fleet.health()}")
    client = fleet.gateway()
    time.sleep(20)
    need(not unread(client, saved), "the upgraded cluster does not serve")
    lib._binary = new if CONTROL else old
    fleet.restart(late)
    lib._binary = new
    time.sleep(8)
    ended = [name for name in names if not fleet.running(name)]
    if ended:
        say(open(fleet.path(ended[0] + ".log")).read().splitlines()[-1])
    expect(not ended, f"{len(ended)} of 6 upgraded nodes have exited, and {unread(client, saved) or 'every key can be read'}")
    expect_saved(client, saved, 5, "after the return")
    return "the six go on serving"


check(story)
