#!/usr/bin/env python3
"""A gateway and one follower have clocks that are a second ahead, as on one machine. The other four are right.
The gateway can reach only that follower. Needs nft.

Right (docs/guarantees.md): a shard serves while the gateway can reach a voter that can reach a majority.
Control: the follower's clock is right.
"""
from late_writes.given_up_other_gateway import nft, ports_of
from lib import *
from skew import Clocks


def story():
    fleet = Clocks()
    fleet.spot(range(1, 6))
    fleet.found(1)
    client = fleet.gateway()
    save(client, {"k": "x"})
    relay = fleet.voters("k")[-1]
    fleet.clocks(1, "gateway", *([] if CONTROL else [relay]))
    time.sleep(6)
    save(client, {"k": "x"})
    own = ",".join(map(str, set(ports_of(fleet.processes["gateway"]))))
    others = ",".join(a.split(":")[1] for name, a in fleet.address.items() if name != relay)
    nft(f"table ip cut {{ chain c {{ type filter hook input priority 0; tcp sport {{ {own} }} tcp dport {{ {others} }} drop;"
        f" tcp dport {{ {others} }} tcp flags syn drop; }}; }}")
    return expect_service(client, ["k"], 5, 15)


check(story, private=True)
