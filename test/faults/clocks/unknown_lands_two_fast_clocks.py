#!/usr/bin/env python3
"""The clocks of one gateway and of the shard's leader are ahead by 1 s, 3 s or an hour, as on one machine with a wrong clock. The leader and two
more voters are paused for 2.8 s. That gateway's clients get UNKNOWN for SET k old, and then confirm SET k new through a second gateway.

Right (docs/gateway.md, "Through another gateway"): no leader takes a write after its hold, so none that got UNKNOWN overwrites one that another gateway confirms.
Control: only the gateway's clock is ahead.
"""
from lib import *
from skew import Clocks


def two_gateways(fleet, names):
    second, first = fleet.gateway(), Client(free_port())
    fleet.start("first", "gateway", "--listen", f"127.0.0.1:{first.port}", "--seed", fleet.addresses(names))
    save(first, {"warm": "x"})
    time.sleep(3)
    return first, second


def overwrite_in_turns(fleet, first, second, turns):
    """Each turn is called with the voters that are about to be paused, the leader first."""
    tried = lost = late = 0
    for turn, prepare in enumerate(turns):
        keys, confirmed = [f"k{turn}-{i}" for i in range(20)], []
        lone, unknown = [f"lone{turn}-{i}" for i in range(5)], []

        def use(key):
            if Client(first.port)("SET", key, "old").startswith("UNKNOWN") and Client(second.port)("SET", key, "new") == "OK":
                confirmed.append(key)

        def leave(key):
            if Client(first.port)("SET", key, "old").startswith("UNKNOWN"):
                unknown.append(key)
        need(within(30, fleet.healthy), "the shard is not healthy")
        paused = fleet.voters("warm")[:3]
        prepare(paused)
        time.sleep(1)
        save(first, dict.fromkeys(keys, "start"))
        save(second, {"warm": "x"})
        fleet.freeze(*paused)
        threads = [threading.Thread(target=use, args=(key,)) for key in keys] + [threading.Thread(target=leave, args=(key,)) for key in lone]
        for t in threads:
            t.start()
        time.sleep(2.8)
        fleet.wake(*paused)
        for t in threads:
            t.join()
        time.sleep(1.5)
        tried, lost = tried + len(confirmed), lost + sum(second.insist("GET", key) != b"new" for key in confirmed)
        late += sum(second.insist("GET", key) is not None for key in unknown)
        say(f"turn {turn}: {lost} of {tried} overwritten, and {late} others taken late")
    need(tried, "no write got UNKNOWN")
    expect(not lost, f"{lost} of {tried} confirmed writes were overwritten by one that had got UNKNOWN before they were sent")
    expect(not late, f"a leader that was paused for all of their hold took {late} writes after their UNKNOWN")
    return f"none of {tried} confirmed writes was overwritten"


def story():
    fleet = Clocks()
    names = fleet.spot(range(1, 6))
    fleet.found(1)

    def ahead_by(seconds):
        def prepare(paused):
            fleet.clocks(0, *names)
            fleet.clocks(seconds, "first", *paused[:0 if CONTROL else 1])
        return prepare
    return overwrite_in_turns(fleet, *two_gateways(fleet, names), map(ahead_by, (1, 1, 3, 3, 3600, 3600, 3600)))


if __name__ == "__main__":
    check(story)
