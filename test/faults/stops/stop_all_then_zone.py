#!/usr/bin/env python3
"""Every node is stopped with SIGTERM, as by `systemctl stop`. They are started again, but one zone of three stays away.

No machine reboots, and no disk is touched. Every shard has at most two voters in that zone, so each has its majority.
NODES (6) says how many there are, each in a pool of its own, and ZONE (z0) which stays away. With GAP=1 the signals are that many seconds
apart, and only the last node stays away.

Right: within 80 s every saved key can be read, and a write works, with nothing from the operator.
Control: the nodes are stopped with SIGKILL.
"""
from lib import *

GAP = float(os.environ.get("GAP", 0))


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet = Fleet(memory_mb=128)
    names = fleet.spot(range(1, int(os.environ.get("NODES", 6)) + 1))
    fleet.found(8)
    saved = save(fleet.gateway(), {f"k{i}": b"%d" % i for i in range(100)})
    back = names[:-1] if GAP else [name for name in names if fleet.place[name][1] != os.environ.get("ZONE", "z0")]
    for key in fleet.key_of_each_shard(8):
        need(len(set(fleet.voters(key)) & set(back)) >= 3, "a shard has three voters in one zone")
    for name in names:
        fleet.send(signal.SIGKILL if CONTROL else signal.SIGTERM, name)
        time.sleep(GAP)
    need(within(45, lambda: not fleet.awake()), "nodes outlived their notice")
    for name in back:
        fleet.restart(name)
    began, client = time.monotonic(), fleet.gateway()
    within(80, lambda: not unread(client, saved), pause=1)
    if trouble := unread(client, saved):
        say(fleet.command("status").stdout, fleet.command("recover", "--all-silent").stdout)
        raise Wrong(f"80 s after {len(back)} of {len(names)} nodes came back, {trouble}, and {fleet.health()}")
    took = time.monotonic() - began
    expect((reply := client.insist("SET", "k1", "new")) == "OK", f"a write gives {reply}")
    return f"every key was read after {took:.0f} s"


check(story, private=True)
