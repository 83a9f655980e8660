#!/usr/bin/env python3
"""One node of a fleet of 16adb7a, which is below the floor of formats, is restarted with this release. Then the whole fleet is.

Right: the one node stops and says why, and the others go on serving. After the stop of all, every key is there and the format rises.
The control leaves out the first step. OLD_SPOTKV names the release 16adb7a.
"""
import lib
from lib import *


def story():
    new, lib._binary = lib._binary, shutil.which(os.environ.get("OLD_SPOTKV", ""))
    need(lib._binary, "OLD_SPOTKV must name the release 16adb7a")
    fleet, client = small_cluster(8, nodes=6)
    names, values = fleet.awake(), {f"key{i}": b"x" * 500 for i in range(500)}
    save(client, values)
    lib._binary = new

    def stop(*some):
        fleet.send(signal.SIGUSR1, *some)
        need(within(30, lambda: not any(map(fleet.running, some))), "SIGUSR1 did not stop a node")

    if not CONTROL:
        stop(early := names[-1])
        fleet.restart(early)
        expect(within(10, lambda: not fleet.running(early)), "the node runs beside a release that is too old")
        with open(fleet.path(early + ".log")) as log:
            expect("reads only up to format 1" in log.read(), "the node did not say why it stopped")
        time.sleep(5)
        expect(all(map(fleet.running, names[:-1])), "a node of the old release has stopped")
        expect(client.insist("SET", "after", "1") == "OK", "the old fleet takes no writes")
    stop(*filter(fleet.running, names))
    for name in names:
        fleet.restart(name)
    expect(within(60, fleet.healthy), "the upgraded fleet did not get healthy")
    client = fleet.gateway()
    lost = [key for key, value in values.items() if client.insist("GET", key) != value]
    expect(not lost, f"{len(lost)} keys are lost")
    expect(within(30, lambda: format_of(client) >= 8), "the format did not rise")
    return "the early node stopped alone, and the whole fleet then kept every key"


check(story)
