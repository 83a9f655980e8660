#!/usr/bin/env python3
"""One client runs a script on two declared keys of different shards, 20 times a second. It returns TIME. The nodes' wall clocks are stepped back by 2 s, three times.

Right (docs/scripts.md): if the clocks are set back by up to 10 s, TIME rises by microseconds until they have caught up. A step in which a leader changes does not count.
Control: the script has only the first key."""
import lib
from lib import *
from skew import Clocks

SCRIPT = "for _, key in ipairs(KEYS) do redis.call('incr', key) end return redis.call('time')"


def story():
    lib._environment["GOMAXPROCS"] = "2"
    fleet = Clocks(memory_mb=128)
    names = fleet.spot(range(1, 6))
    fleet.found(2)
    client, keys, steps, falls = fleet.gateway(), fleet.key_of_each_shard(2)[:1 if CONTROL else 2], 0, []

    def tell():
        time.sleep(0.05)
        need(isinstance(told := client("EVAL", SCRIPT, len(keys), *keys), list), f"the script got {told}")
        return int(told[0]) + int(told[1]) / 1e6

    while len(falls) < 3:
        times, leaders, steps = [tell() for _ in range(20)], [fleet.voters(key)[0] for key in keys], steps + 1
        fleet.clocks(-2 * steps, *names)
        while time.time() - times[-1] < 2 * steps - 0.2:  # until TIME has followed the step
            times.append(tell())
        times += [tell() for _ in range(5)]
        fall, same = max(a - b for a, b in zip(times, times[1:])), leaders == [fleet.voters(key)[0] for key in keys]
        say(f"the largest fall is {fall:.6f} s, and the leaders are {'the same' if same else 'others'}")
        falls += [round(fall, 6)] * same
        time.sleep(2)
    expect(max(falls) < 0, f"under the same leaders, TIME went back by {falls} s")
    return "TIME rose through three steps"


check(story)
