#!/usr/bin/env python3
"""After an orderly reboot, two new addresses keep every shard down, also those that have no voter on either machine.

Nine machines in three zones get SIGUSR1, and reboot. One zone stays away. Two of the other six return at new addresses.
They may be clones, so they grant no claim (journal/a-new-address-may-be-a-clone.md).
Right: within 40 s every key is read. Wrong: shards are unavailable.

CONTROL=1 keeps the addresses. MOVED=1 changes only one.
"""
from lib import *

E, SHARDS = os.environ.get, 12


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    f = Fleet(memory_mb=128)
    names = f.spot(range(1, 10))
    f.found(SHARDS)
    saved = save(f.gateway(), {f"k{i}": b"%d" % i for i in range(60)})
    need(within(40, f.healthy), "the loaded cluster is not healthy")
    time.sleep(3)
    f.send(signal.SIGUSR1, *names)
    need(within(45, lambda: not f.awake()), "the nodes did not stop")
    reboot()
    back = [name for name in names if f.place[name][1] != "z0"]
    moved = [] if CONTROL else back[:int(E("MOVED", 2))]
    at = {name: free_address() if name in moved else f.address[name] for name in back}
    f.seeds = ",".join(at.values())
    for name in back:
        f.restart(name, at=at[name])
    time.sleep(3)
    client, down = f.gateway(), lambda: f.status().get("shards", {}).get("unavailable", SHARDS)
    if not within(40, lambda: down() == 0, pause=1):
        stuck = [name for name in back if "resumed after a graceful stop" not in open(f.path(name + ".log")).read()]
        raise Wrong(f"after 40 s, {down()} of {SHARDS} shards are unavailable, and {len(stuck)} of {len(back)} nodes have not resumed. {unread(client, saved)}")
    expect_saved(client, saved, 10, "after the start")
    return "every key is read"


check(story, private=True)
