#!/usr/bin/env python3
"""All clocks have jumped 3 s ahead. A client sends SET k old, and they are mended while that is on its way: the gateway's packets are dropped
for 1.2 s, and the leader and two more voters are then paused until 0.5 s after the UNKNOWN. Needs nft.

Right (docs/gateway.md, "Through another gateway"): no leader takes a write after its hold.
Control: the clocks are mended only afterwards.
"""
from late_writes.given_up_other_gateway import nft, ports_of
from lib import *
from skew import Clocks


def story():
    fleet = Clocks()
    fleet.spot(range(1, 6))
    fleet.found(1)
    client, second = fleet.gateway(), Client(free_port())
    fleet.start("second", "gateway", "--listen", f"127.0.0.1:{second.port}", "--seed", fleet.addresses(fleet.address))
    nodes = ",".join(a.split(":")[1] for a in fleet.address.values())
    tried = late = 0
    for key in "k1", "k2", "k3":
        need(within(30, fleet.healthy), "the shard is not healthy")
        paused = fleet.voters("warm")[:3]
        fleet.clocks(3, *fleet.processes)
        with Load(client.port, [("SET", "warm", "x")]):
            time.sleep(6)

        def meanwhile():
            time.sleep(0.1)
            fleet.clocks(3 if CONTROL else 0, *fleet.processes)
            with Load(second.port, [("SET", "warm", "x")]):  # so that the nodes hear each other's clocks
                time.sleep(1)
            fleet.freeze(*paused)
            nft("delete table ip cut")
        own = ",".join(map(str, set(ports_of(fleet.processes["gateway"]))))
        nft(f"table ip cut {{ chain c {{ type filter hook input priority 0; tcp sport {{ {own} }} tcp dport {{ {nodes} }} drop;"
            f" tcp dport {{ {nodes} }} tcp flags syn drop; }}; }}")
        threading.Thread(target=meanwhile).start()
        reply = client("SET", key, "old")
        time.sleep(0.5)
        fleet.wake(*paused)
        time.sleep(2)
        if reply.startswith("UNKNOWN"):
            tried, late = tried + 1, late + (second.insist("GET", key) is not None)
    need(tried, "no write got UNKNOWN")
    expect(not late, f"the leader took {late} of {tried} writes after their UNKNOWN")
    return f"none of {tried} writes was taken after its UNKNOWN"


check(story, private=True)
