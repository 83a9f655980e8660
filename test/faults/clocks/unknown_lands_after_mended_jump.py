#!/usr/bin/env python3
"""All clocks jump an hour ahead for 8 s, and are mended. 15 s later, with every clock right, the leader and two more voters
are paused for 2.8 s. One gateway's clients get UNKNOWN for SET k old, and then confirm SET k new through a second gateway. Needs skew.py.

Right (docs/gateway.md, "Through another gateway"): a write that got UNKNOWN overwrites none that another gateway confirms.
Control: the clocks never jump.
"""
from lib import *
from skew import Clocks


def story():
    fleet = Clocks()
    names = fleet.spot(range(1, 6))
    fleet.found(1)
    second, first = fleet.gateway(), Client(free_port())
    fleet.start("first", "gateway", "--listen", f"127.0.0.1:{first.port}", "--seed", fleet.addresses(names))
    save(first, {"warm": "x"})
    fleet.clocks(0 if CONTROL else 3600, *fleet.processes)
    with Load(first.port, [("SET", "warm", "x"), ("GET", "warm")]):
        time.sleep(8)
    fleet.clocks(0, *fleet.processes)
    time.sleep(15)
    tried = lost = 0
    for turn in range(8):
        keys, confirmed = [f"k{turn}-{i}" for i in range(20)], []
        save(first, dict.fromkeys(keys, "start"))

        def use(key):
            if Client(first.port)("SET", key, "old").startswith("UNKNOWN") and Client(second.port)("SET", key, "new") == "OK":
                confirmed.append(key)
        need(within(30, fleet.healthy), "the shard is not healthy")
        paused = fleet.voters("warm")[:3]
        fleet.freeze(*paused)
        threads = [threading.Thread(target=use, args=(key,)) for key in keys]
        for t in threads:
            t.start()
        time.sleep(2.8)
        fleet.wake(*paused)
        for t in threads:
            t.join()
        time.sleep(3)
        tried, lost = tried + len(confirmed), lost + sum(second.insist("GET", key) != b"new" for key in confirmed)
    need(tried, "no write got UNKNOWN")
    expect(not lost, f"{lost} of {tried} confirmed writes were overwritten by one that had got UNKNOWN before they were sent")
    return f"none of {tried} confirmed writes was overwritten"


check(story)
