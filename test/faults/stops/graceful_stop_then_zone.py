#!/usr/bin/env python3
"""A whole cluster is stopped as the manual says, with SIGUSR1 to all at once. It is started again, but some machines stay away.

No machine reboots, and no disk is touched. Every shard has at least three of its five voters back.
There are 18 spot nodes in six pools, and ON_DEMAND (3) on-demand ones. AWAY says who stays away:
zone (one of three), pool (one of six, with a third of the spot machines), or on-demand (all of those).

Right: within 80 s every saved key can be read, and a write works, with nothing from the operator.
Control (CONTROL=1): the nodes are stopped with SIGKILL.
"""
from lib import *

E, SHARDS = os.environ.get, 60
AWAY, CONTROLLED = E("AWAY", "zone"), CONTROL


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet = Fleet(memory_mb=128)
    anchors = fleet.on_demand(range(int(E("ON_DEMAND", 3))))
    pools = [0] * 5 + [1, 2, 3, 4, 5] * 2 if AWAY == "pool" else list(range(6)) * 3
    names = anchors + [fleet.node(f"n{i}", f"p{p}", f"z{p % 3}") for i, p in enumerate(pools)]
    fleet.found(SHARDS)
    saved = save(fleet.gateway(), {f"k{i}": b"%d" % i for i in range(300)})
    need(within(40, fleet.healthy), "the loaded cluster is not healthy")
    away = anchors if AWAY == "on-demand" else [n for n in names if {"zone": "z0", "pool": "p0"}[AWAY] in fleet.place[n][:2]]
    fleet.send(signal.SIGKILL if CONTROLLED else signal.SIGUSR1, *names)
    need(within(20, lambda: not fleet.awake()), "nodes did not stop")
    for name in names:
        if name not in away:
            fleet.restart(name)
    began, client = time.monotonic(), fleet.gateway()
    down = lambda: fleet.status().get("shards", {}).get("unavailable", SHARDS)
    time.sleep(4)
    if not within(76, lambda: down() == 0, pause=1):
        trouble = next(filter(None, (unread(client, {key: value}) for key, value in saved.items())), "")
        need(trouble, "the status shows unavailable shards, but every key is read")
        say(fleet.command("status").stdout, fleet.command("recover", "--all-silent", "--dry-run").stdout)
        stuck = [n for n in fleet.awake() if "resumed after a graceful stop" not in open(fleet.path(n + ".log")).read()]
        raise Wrong(f"80 s after {len(fleet.awake())} of {len(names)} nodes came back, {down()} of {SHARDS} shards are unavailable, "
                    f"and {len(stuck)} nodes never resumed. A read: {trouble}")
    expect_saved(client, saved, 10, "after the start")
    expect((reply := client.insist("SET", "k1", "new")) == "OK", f"a write gives {reply}")
    return f"every key was read after {time.monotonic() - began:.0f} s"


check(story, private=True)
