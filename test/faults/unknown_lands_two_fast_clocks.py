#!/usr/bin/env python3
"""The clocks of one gateway and of the shard's leader are an hour ahead, as on one machine with a wrong clock. The leader and two
more voters are paused for 2.8 s. That gateway's clients get UNKNOWN for SET k old, and then confirm SET k new through a second gateway.

Right (docs/gateway.md, "Through another gateway"): a write that got UNKNOWN overwrites none that another gateway confirms.
Control: only the gateway's clock is ahead.
"""
from lib import *
from skew import Clocks
AHEAD = int(os.environ.get("AHEAD", 3600))


def story():
    fleet = Clocks()
    names = fleet.spot(range(1, 6))
    fleet.found(1)
    second, first = fleet.gateway(), Client(free_port())
    fleet.start("first", "gateway", "--listen", f"127.0.0.1:{first.port}", "--seed", fleet.addresses(names))
    save(first, {"warm": "x"})
    time.sleep(3)
    tried = lost = 0
    for turn in range(3):
        keys, confirmed = [f"k{turn}-{i}" for i in range(20)], []

        def use(key):
            if Client(first.port)("SET", key, "old").startswith("UNKNOWN") and Client(second.port)("SET", key, "new") == "OK":
                confirmed.append(key)
        need(within(30, fleet.healthy), "the shard is not healthy")
        paused = fleet.voters("warm")[:3]
        fleet.clocks(0, *names)
        fleet.clocks(AHEAD, "first", *paused[:0 if CONTROL else 1])
        time.sleep(1)
        save(first, dict.fromkeys(keys, "start"))
        save(second, {"warm": "x"})
        fleet.freeze(*paused)
        threads = [threading.Thread(target=use, args=(key,)) for key in keys]
        for t in threads:
            t.start()
        time.sleep(2.8)
        fleet.wake(*paused)
        for t in threads:
            t.join()
        time.sleep(1.5)
        tried, lost = tried + len(confirmed), lost + sum(second.insist("GET", key) != b"new" for key in confirmed)
        say(f"turn {turn}: {lost} of {tried}")
    need(tried, "no write got UNKNOWN")
    expect(not lost, f"{lost} of {tried} confirmed writes were overwritten by one that had got UNKNOWN before they were sent")
    return f"none of {tried} confirmed writes was overwritten"


check(story)
