#!/usr/bin/env python3
"""The gateway's clock is 2 s ahead, and the leader's 6 s. The other four nodes' clocks are right. Nothing else is wrong. Needs skew.py.

Right (docs/replication.md): wrong clocks in a minority cost a round trip, and no request fails while the gateway reaches a majority.
Control: the leader's clock is 2 s ahead too. GATEWAY and LEADER set other offsets.
"""
from lib import *
from skew import Clocks


def story():
    fleet = Clocks()
    fleet.spot(range(1, 6))
    fleet.found(1)
    client = fleet.gateway()
    save(client, {"k": "x"})
    leader, ahead = fleet.voters("k")[0], int(os.environ.get("GATEWAY", 2))
    fleet.clocks(ahead, "gateway")
    fleet.clocks(ahead if CONTROL else int(os.environ.get("LEADER", 6)), leader)
    time.sleep(6)
    with Load(client.port, [("SET", "k", "y")], pause=0.1) as load:
        time.sleep(20)
    need(fleet.voters("k")[0] == leader, "the leader changed")
    errors = load.errors()
    expect(not errors, f"{len(errors)} of {len(load.calls)} writes failed in 20 s ({''.join(errors[-1:])}), while {fleet.health()}")
    return f"none of {len(load.calls)} writes failed"


check(story)
