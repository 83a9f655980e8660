#!/usr/bin/env python3
"""One client runs a script that returns TIME, on one key, 20 times a second. The nodes' wall clocks are stepped back by 2 s.

Right (docs/scripts.md): TIME "is later for each script of a shard than for the one before".
Control: no clock is stepped."""
import lib
from lib import *
from skew import Clocks


def story():
    lib._environment["GOMAXPROCS"] = "2"
    fleet = Clocks(memory_mb=128)
    names = fleet.spot(range(1, 6))
    fleet.found(1)
    client, times = fleet.gateway(), []
    for i in range(200):
        if i == 40 and not CONTROL:
            fleet.clocks(-2, *names)
        need(isinstance(told := client.insist("EVAL", "redis.call('incr', KEYS[1]) return redis.call('time')", 1, "k"), list), f"the script got {told}")
        times.append(int(told[0]) + int(told[1]) / 1e6)
        time.sleep(0.05)
    steps = [a - b for a, b in zip(times, times[1:])]
    back = max(steps)
    expect(back < 0, f"TIME went back by {back:.6f} s, at script {steps.index(back) + 1}")
    return f"TIME rose in each of {len(times)} scripts"


check(story)
