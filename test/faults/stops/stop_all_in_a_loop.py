#!/usr/bin/env python3
"""A loop sends SIGTERM to NODES (6) nodes, GAP (0.3) seconds apart, while LOAD (4) clients write. Nothing reboots.
They are started again without the last one's zone, or with AWAY=one without that node. With BY_ZONE=1 the loop goes zone by zone.

Right: within 80 s every saved key can be read, with nothing from the operator.
Control: the signals come at once.
"""
from lib import *

GAP = 0 if CONTROL else float(os.environ.get("GAP", 0.3))


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet = Fleet(memory_mb=128)
    names = fleet.spot(range(1, int(os.environ.get("NODES", 6)) + 1))
    if os.environ.get("BY_ZONE"):
        names.sort(key=lambda name: fleet.place[name][1])
    fleet.found(16)
    client = fleet.gateway()
    saved = save(client, {f"k{i}": b"%d" % i for i in range(200)})
    back = [n for n in names if fleet.place[n][1] != fleet.place[names[-1]][1]] if os.environ.get("AWAY", "zone") == "zone" else names[:-1]
    with Load(client.port, [lambda: ("INCR", f"c{random.randrange(200)}")] * int(os.environ.get("LOAD", 4))):
        time.sleep(3)
        for name in names:
            fleet.send(signal.SIGTERM, name)
            time.sleep(GAP)
        need(within(45, lambda: not fleet.awake()), "nodes outlived their notice")
    for name in back:
        fleet.restart(name)
    began, client = time.monotonic(), fleet.gateway()
    within(80, lambda: not unread(client, saved), pause=1)
    if trouble := unread(client, saved):
        say(fleet.command("recover", "--all-silent", "--dry-run").stdout[:500])
        raise Wrong(f"80 s after {len(back)} of {len(names)} nodes came back, {trouble}, and {fleet.health()}")
    return f"every key was read after {time.monotonic() - began:.0f} s"


check(story, private=True)
