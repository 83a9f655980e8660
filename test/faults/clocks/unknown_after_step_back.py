#!/usr/bin/env python3
"""All clocks are corrected back by five minutes.
The first gateway can reach only one follower, which passes its writes on. That follower is paused for 6 s. The gateway's clients
get UNKNOWN for SET k old, and then confirm SET k new through a second gateway. Needs skew.py and nft.

Right (docs/gateway.md, "Through another gateway"): a write that got UNKNOWN overwrites none that another gateway confirms.
Control: the clocks stay as they are.
"""
from late_writes.given_up_other_gateway import nft, ports_of
from lib import *
from skew import Clocks


def story():
    fleet = Clocks()
    names = fleet.spot(range(1, 6))
    fleet.found(1)
    second, first = fleet.gateway(), Client(free_port())
    fleet.start("first", "gateway", "--listen", f"127.0.0.1:{first.port}", "--seed", fleet.addresses(names))
    save(first, {"warm": "x"})
    fleet.clocks(0 if CONTROL else -300, *fleet.processes)
    time.sleep(14)
    tried = lost = 0
    for turn in range(2):
        keys, confirmed = [f"k{turn}-{i}" for i in range(20)], []
        need(within(30, fleet.healthy), "the shard is not healthy")
        save(first, dict.fromkeys(keys, "start")), save(second, {"warm": "x"})
        relay = fleet.voters("warm")[-1]

        def use(key):
            client, end = Client(first.port), time.monotonic() + 3
            while (reply := client("SET", key, "old")) == "OK" and time.monotonic() < end:
                time.sleep(0.01)
            if reply.startswith("UNKNOWN") and Client(second.port)("SET", key, "new") == "OK":
                confirmed.append(key)
        own = ",".join(map(str, set(ports_of(fleet.processes["first"]))))
        others = ",".join(a.split(":")[1] for name, a in fleet.address.items() if name != relay)
        nft(f"table ip cut {{ chain c {{ type filter hook input priority 0; tcp sport {{ {own} }} tcp dport {{ {others} }} drop;"
            f" tcp dport {{ {others} }} tcp flags syn drop; }}; }}")
        time.sleep(3)
        save(first, {"warm": "x"})
        threads = [threading.Thread(target=use, args=(key,)) for key in keys]
        for t in threads:
            t.start()
        time.sleep(0.5)
        fleet.freeze(relay)
        time.sleep(6)
        fleet.wake(relay)
        for t in threads:
            t.join()
        time.sleep(2)
        nft("delete table ip cut")
        tried, lost = tried + len(confirmed), lost + sum(second.insist("GET", key) != b"new" for key in confirmed)
        time.sleep(4)
    need(tried, "no write got UNKNOWN")
    expect(not lost, f"{lost} of {tried} confirmed writes were overwritten by one that had got UNKNOWN before they were sent")
    return f"none of {tried} confirmed writes was overwritten"


check(story, private=True)
