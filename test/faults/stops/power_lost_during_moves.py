#!/usr/bin/env python3
"""Six spot machines and an on-demand one lose power together under checked traffic, three times while one of them is being drained.
The last time nothing is drained, and the on-demand machine, which anchors every shard, returns on a disk that is three seconds old.

Right: every shard is healthy again by itself each time, and the traffic's record is right.
Control: the power stays on.
"""
from cells import *

lib.TIME_LIMIT = 480


def story():
    m = Cells(64, founding=("--cell-machines", 0), on_demand=1)
    anchor, *spot = everyone = m.awake()
    m.traffic()

    def outage(images):
        if not CONTROL:
            m.cut_power(everyone, images)
        time.sleep(3)
        expect(within(90, m.healthy), f"after a power loss, {m.health()}")

    for turn in range(3):
        held, name = max((replicas, name) for name, (_, replicas) in m.held().items() if name in spot)  # one machine may have none
        spot.remove(name)
        m.spotkv("drain", "--seed", m.seeds, name, "--timeout", "100ms")  # it gives up waiting, and the machine goes on draining
        need(within(30, lambda: m.held().get(name, (0, held))[1] < held - turn, pause=0.05), f"no replica moved: {m.command('status').stdout}")
        say(f"{name} has {m.held()[name][1]} of its {held} replicas")
        outage({})
        m.spotkv("drain", "--seed", m.seeds, "--cancel", name)
        time.sleep(5)

    need(within(90, lambda: m.status()["shards"].get("anchored") == 64), "some shard has no anchor")
    m.freeze(anchor)
    take_image(m.path(anchor), m.path("image"))
    m.wake(anchor)
    time.sleep(3)
    outage({anchor: m.path("image")})
    return m.verdict()


check(story, private=True)
