#!/usr/bin/env python3
"""A cell of the last release, with a gateway of each release, is upgraded node by node. Halfway all wall clocks jump an hour
ahead for 6 s. Once the upgrade is over they jump again, and stay there.

Right: at each stage, through either gateway, writes are taken, sessions from before the upgrade stay, and a lock of 1 s lasts its time.
After the first jump is mended, a date that was stored by the last release comes back the same.
Control: no clock jumps.
"""
import lib
from lib import *
from skew import Clocks, expect_lifetimes


def story():
    new, old = lib._binary, os.environ.get("LAST_SPOTKV")
    need(old, "LAST_SPOTKV must name the last release")
    lib._binary = old
    fleet = Clocks(memory_mb=128)
    names = fleet.spot(range(1, 7))
    fleet.found(6)
    first, second, keys = fleet.gateway(), Client(free_port()), fleet.key_of_each_shard(6)
    at = int(time.time() * 1000) + 1800_000
    need(all(first.insist("SET", key, "session", "PXAT", at) == "OK" for key in keys), "no sessions were saved")
    lib._binary = new
    fleet.start("second", "gateway", "--listen", f"127.0.0.1:{second.port}", "--seed", fleet.addresses(names))

    def look(when, dates=True):
        locks = ["{%s}lock" % key for key in keys]
        for client in first, second:
            def write():
                return next((reply for lock in locks if (reply := client.insist("SET", lock, "x", "PX", 1000)) != "OK"), "OK")
            expect_lifetimes(client, locks, 1, write, when)
        ends = {client.insist("PEXPIRETIME", key) for key in keys for client in (first, second)}
        expect(ends == {at} if dates else min(ends) > 0, f"{when}, the sessions end at {ends}, and were to at {at}")

    def upgrade(some):
        for name in some:
            fleet.kill(name)
            fleet.restart(name)
            need(within(40, fleet.healthy), f"the cell is not healthy after {name}")
    upgrade(names[:3])
    look("halfway")
    fleet.clocks(0 if CONTROL else 3600, *fleet.processes)
    time.sleep(6)
    fleet.clocks(0, *fleet.processes)
    time.sleep(8)
    look("after a jump halfway")
    upgrade(names[3:])
    time.sleep(15)
    look("after the upgrade")
    fleet.clocks(0 if CONTROL else 3600, *fleet.processes)
    time.sleep(3)
    look("after a jump", dates=CONTROL)
    return "every session stayed, and every lock lasted its time"


check(story)
