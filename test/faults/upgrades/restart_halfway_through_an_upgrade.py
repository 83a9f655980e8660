#!/usr/bin/env python3
"""Three of a cell's six nodes have been upgraded from the last release. All six are killed, and started 8 s later, one after
another: two old ones, the new ones, and the last old one. No machine reboots, and every clock is right.

Right (docs/guarantees.md, "Clocks"): the downtime counts. A session ends when it was to, and a script's TIME is true.
Control: all six are of the last release.
"""
import lib
from lib import *


def story():
    new, old = lib._binary, os.environ.get("LAST_SPOTKV")
    need(old, "LAST_SPOTKV must name the last release")
    lib._binary = old
    fleet = Fleet(memory_mb=128)
    fleet.spot(range(1, 7))
    fleet.found(6)
    client, keys, upgraded = fleet.gateway(), fleet.key_of_each_shard(6), () if CONTROL else ("n4", "n5", "n6")

    def restart(name):
        lib._binary = new if name in upgraded else old
        fleet.restart(name)

    for name in upgraded:
        fleet.kill(name)
        restart(name)
        need(within(40, fleet.healthy), f"the cell is not healthy after {name}")
    end = time.time() + 600
    need(all(client.insist("SET", key, "session", "PXAT", int(end * 1000)) == "OK" for key in keys), "no sessions were saved")
    fleet.kill(*fleet.address)
    time.sleep(8)
    for name in "n1", "n2", "n4", "n5", "n6", "n3":
        restart(name)
        time.sleep(1.5)
    need(within(40, fleet.healthy), "the cell did not return")
    time.sleep(15)
    late = max(time.time() + client.insist("PTTL", key) / 1000 - end for key in keys)
    behind = max(time.time() - int(client.insist("EVAL", "return redis.call('TIME')[1]", 1, key)) for key in keys)
    expect(late < 1 and behind < 3, f"15 s after the cell's return, sessions are to end {late:.1f} s late, and TIME is {behind:.0f} s behind")
    return "the downtime counted"


check(story)
