#!/usr/bin/env python3
"""A cluster of the last release (LAST_SPOTKV) has a full cell, and three machines that have begun a second. The first cell is upgraded, node by node.
Before the other three have their turn, the first cell gets 30 s of notice.

Right: the format waits for the last node, the three still run, and they take the shards.
Control: nothing is upgraded.
"""
import lib
from cells import *


def story():
    need(E("LAST_SPOTKV"), "LAST_SPOTKV must name the last release")
    new, lib._binary = lib._binary, E("LAST_SPOTKV")
    m = Cells(12)
    time.sleep(4)
    saved, first = some_keys(m, 60), m.machines()
    late = [m.add(pool) for pool in POOLS[:3]]
    need(within(40, lambda: sorted(m.cell(1)) == late), "no second cell has begun")
    time.sleep(5)
    for name in [] if CONTROL else first:
        m.binary = lib._binary = new
        m.send(signal.SIGUSR1, name)
        need(within(20, lambda: not m.running(name)), f"{name} did not stop")
        m.restart(name)
        time.sleep(3)
        need(within(30, m.healthy), m.health())
    time.sleep(12)
    ended = [name for name in late if not m.running(name)]
    for name in ended:
        say(name, open(m.path(name + ".log")).read().splitlines()[-1])
    say("format", format_of(m.client()))
    m.reclaim(first, 30)
    time.sleep(36)
    within(20, lambda: not unread(m.client(), saved))
    trouble = unread(m.client(), saved)
    expect(not ended and not trouble, f"{len(ended)} of 3 nodes that awaited their upgrade ended by themselves. {trouble}")
    return "the three took the shards"


check(story, private=True)
