#!/usr/bin/env python3
"""Six machines lose power, and start again on their own disks. The mock of the metadata service answers nobody for the first 45 s.

Right: every shard serves again by itself.
Control: the service answers throughout.
"""
from cells import *


def story():
    m = Cells(6, founding=("--cell-machines", 0))
    saved, machines = some_keys(m, 60), m.machines()
    time.sleep(3)
    if not CONTROL:
        system("nft", "add chain ip t metadata { type filter hook input priority 0; }; add rule ip t metadata ip daddr 10.9.0.1 tcp dport 80 drop")
    m.cut_power(machines, {})
    if not CONTROL:
        time.sleep(45)
        system("nft", "flush chain ip t metadata")
    expect(within(60, m.healthy), f"a minute after the service is back, {m.health()}")
    expect_saved(m.client(), saved, 20, "after the power loss")
    return "every shard serves again by itself"


check(story, private=True)
