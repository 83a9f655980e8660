#!/usr/bin/env python3
"""A new, empty cell is founded on clocks that are an hour ahead. They are mended before any client writes.

Right: a script's TIME is the true time and runs; a key that expires 2 s after TIME is gone 4 s later. So it is after a restart of all nodes.
Control: the clocks are right all along.
"""
from lib import *
from skew import Clocks


def look(client, when):
    def read():
        s, us = client.insist("EVAL", "redis.call('INCR', KEYS[1]) return redis.call('TIME')", 1, "k")
        return int(s) + int(us) / 1e6
    before = read()
    client.insist("EVAL", "return redis.call('SET', KEYS[1], 'x', 'EXAT', redis.call('TIME')[1] + 2)", 1, "{k}lock")
    time.sleep(4)
    now = read()
    say(found := f"{when}, TIME is {now - time.time():.0f} s ahead, ran {now - before:.1f} s in 4 s, and the lock's TTL is {client('TTL', '{k}lock')}")
    return abs(now - time.time()) > 2 and found


def story():
    fleet = Clocks()
    fleet.clocks(0 if CONTROL else 3600, *(f"n{i}" for i in range(1, 6)))
    names = fleet.spot(range(1, 6))
    fleet.found(8)
    fleet.clocks(0, *names)
    time.sleep(8)
    client = fleet.gateway()
    wrong = [look(client, "after the mending")]
    fleet.kill(*names)
    for name in names:
        fleet.restart(name)
    need(within(40, fleet.healthy), "the cluster did not come back")
    time.sleep(3)
    wrong.append(look(client, "after a restart of all"))
    expect(not any(wrong), "; ".join(filter(None, wrong)))
    return "TIME is right"


check(story)
