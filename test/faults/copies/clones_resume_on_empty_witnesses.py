#!/usr/bin/env python3
"""Clones at new addresses resume on the word of cloned machines that hold no replica, and serve old values.

NODES (15) machines have one shard, so most hold nothing. They are stopped by SIGUSR1, and their volumes are snapshotted.
The originals start again, confirm new values, and lose power. Then the snapshots start, all at new addresses.

Right: the clones serve nothing. Wrong: they serve the old values.

CONTROL=1 has six machines, which all hold a replica.
"""
from lib import *

E = os.environ.get


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    f = Fleet(memory_mb=128)
    names = f.spot(range(1, 7 if CONTROL else int(E("NODES", 15)) + 1))
    f.found(1)
    client = f.gateway()
    keys = save(client, {f"k{i}": b"old" for i in range(40)})
    empty = lambda: [m["name"] for m in f.status().get("machines", []) if not m["replicas"]]
    need(CONTROL or within(60, lambda: len(empty()) == len(names) - 6), f"only {empty()} are empty")
    need(within(40, f.healthy), "the loaded cluster is not healthy")
    f.send(signal.SIGUSR1, *names)
    need(within(45, lambda: not f.awake()), "the nodes did not stop")
    images = {name: take_image(f.path(name), f.path(name + ".image")) for name in names}
    f.seeds = f.addresses(names)
    for name in names:
        f.restart(name)
    need(within(40, f.healthy), "the originals did not come back")
    save(f.gateway(), dict.fromkeys(keys, b"new"))
    f.kill("gateway", *names)
    reboot()
    at = {name: free_address() for name in names}
    f.seeds = ",".join(at.values())
    for name in names:
        revert(f.path(name), images[name])  # as a clone of a volume: no fact differs
        f.restart(name, at=at[name])
    time.sleep(20)
    replies = f.gateway().pipeline([("GET", key) for key in keys])
    resumed = [name for name in names if open(f.path(name + ".log")).read().count("resumed after a graceful stop") > 1]
    expect(b"old" not in replies, f"{replies.count(b'old')} of {len(keys)} keys that were confirmed as new read as old. The clones of {resumed} resumed, and {f.health()}")
    return f"no old value is served: {replies[0]}"


check(story, private=True)
