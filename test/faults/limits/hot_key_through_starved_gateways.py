#!/usr/bin/env python3
"""Four gateways share one processor, and their hosts stop each for five sixths of the time. They take writes of one key.
First 256 clients of each wait for their replies, which gives the peak.
Then they are offered three times that, from up to 4,000 connections each.

Right: they go on serving half of the peak or more, and under one write in a thousand gets another error than the refusal.
Control: they are offered half of the peak.
"""
import os
import sys

sys.dont_write_bytecode = True
from hosts import Cell, summary
from lib import CONTROL, check, expect, need

SECONDS = 6


def story():
    cores = sorted(os.sched_getaffinity(0))
    need(len(cores) >= 4, "this needs four processors")
    os.sched_setaffinity(0, cores[1:])
    cell = Cell(pools=[(f"p{i}", "abc"[i % 3], 1) for i in range(6)], on_demand=0)
    cell.init(16)
    cell.settle()
    os.sched_setaffinity(0, cores[:1])
    gateways = cell.gateways(4)
    os.sched_setaffinity(0, cores[1:])
    one_key = dict(keys=1, shared=True, reads=0, transactions=0, pipeline=1, bytes=100)
    with cell.steal([(0.85, [name]) for name in gateways], slice=0.06, longest=0.5, drift=0):
        peak = cell.load(gateways, 5, closed=True, connections=256, **one_key)["All"]["Served"] / 5
        figures = cell.load(gateways, SECONDS, rate=peak * (0.5 if CONTROL else 3) / len(gateways), connections=4000, **one_key)
    # The load goes on until all that was due is answered, so its longest wait is part of its time.
    served = figures["All"]["Served"] / (SECONDS + figures["All"]["Longest"] / 1000)
    finding = f"the peak is {peak:.0f} a second, and then {served:.0f} were served; {summary(figures)}"
    expect(served >= peak * (0.4 if CONTROL else 0.5) and figures["All"]["Failed"] < figures["All"]["Served"] / 1000, finding)
    return finding


check(story, private=True)
