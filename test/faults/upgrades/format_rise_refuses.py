#!/usr/bin/env python3
"""A node-by-node upgrade from ce999f9 ends as the manual says, with no fault, while clients use a gateway of the new release.

They send only what worked before the upgrade: MGET and DEL over several tags.
Right: no call fails when the format rises. Up to three clusters are upgraded, since it depends on the nodes' timers.
The control restarts the last node with the old release, so the format stays. PREVIOUS_SPOTKV names the release ce999f9.
"""
import lib
from lib import *

CELLS = int(os.environ.get("CELLS", 1))


def upgrade(fleet, new, old):
    def restart(name, binary):
        fleet.send(signal.SIGUSR1, name)
        fleet.processes[name].wait(30)
        lib._binary = binary
        fleet.node(name, *fleet.place[name], at=fleet.address[name], seeds=fleet.addresses(fleet.awake()))
        lib._binary = new
        need(fleet.command("wait", "--machine", name, "--steady", "500ms").returncode == 0, f"{name} did not come back")

    lib._binary = old
    *others, last = fleet.spot(range(1, 6 * CELLS + 1), pools=6)
    fleet.found(16, "--cells", CELLS)
    for name in others:
        restart(name, new)
    client = fleet.gateway()
    need(client.insist("GET", "nothing") is None, "the gateway does not serve")
    load = Load(client.port, [(word, *[f"{word}{n}:{i}" for i in range(4)]) for word in ("MGET", "DEL") for n in range(6)], pause=0.1)
    with load:
        time.sleep(2)
        need(not load.errors(), "calls failed before the last node was restarted")
        restart(last, old if CONTROL else new)
        need(within(15 if CONTROL else 40, lambda: format_of(client) >= 6) != CONTROL, "the format is not as expected")
        time.sleep(10)
    errors, longest = load.errors(), load.longest()
    say(f"{len(errors)} calls failed, and the longest took {longest:.1f} s")
    expect(not errors, f"when the format rose, {len(errors)} MGETs and DELs failed, "
           f"after up to {longest:.1f} s ({''.join(errors[:1])})")


def story():
    new, old = lib._binary, shutil.which(os.environ.get("PREVIOUS_SPOTKV", ""))
    need(old, "PREVIOUS_SPOTKV must name the release ce999f9")
    for _ in range(3):
        with Fleet(memory_mb=128) as fleet:
            upgrade(fleet, new, old)
    return "no call failed in three upgrades"


check(story)
