#!/usr/bin/env python3
"""A partial backup is resumed in a second outage. The command fails, and says that no backup was made.

There are two cells. In the first outage cell 0 is parked and cell 1 is away, so cell 0 is copied without being told of the cut.
Both recover, and one MSET changes keys of every shard. In the second outage cell 0 is away, and --resume copies cell 1.
Right: `restore` without --partial refuses, or else it has that MSET whole or not at all.
The control leaves out the second outage.
"""
from lib import *

KEYS = [f"key{i}" for i in range(32)]


def story():
    fleet = Fleet(memory_mb=128)
    fleet.spot(range(1, 11), pools=5)
    fleet.found(4, "--cells", 2)
    client = fleet.gateway()
    cells = [[m["name"] for m in fleet.status()["machines"] if m["cell"] == cell] for cell in (0, 1)]

    def mset(value):
        need(client.insist("MSET", *[word for key in KEYS for word in (key, value)]) == "OK", "MSET failed")

    def backup(*flags):
        done = fleet.spotkv("backup", "--seed", fleet.addresses(fleet.awake()), "--to", fleet.path("backup"), "--patience", "3s", *flags, seconds=80)
        say("backup:", done.returncode, *done.stderr.splitlines()[-2:])
        return done.returncode

    mset("before")
    reclaimed = cells[0][:3]
    fleet.freeze(*cells[1])  # first, or it would rescue the shards
    fleet.send(signal.SIGTERM, *reclaimed)
    for name in reclaimed:
        fleet.processes[name].wait(40)
    need(within(10, lambda: fleet.status()["shards"]["parked"] == 2), "cell 0 did not park")
    need(backup() == 1, "the first backup is not partial")
    fleet.wake(*cells[1])
    for name in reclaimed:
        fleet.node(name, *fleet.place[name], at=fleet.address[name], seeds=fleet.addresses(fleet.awake()))
    need(within(60, fleet.healthy), "the cluster did not heal")
    mset("after")
    time.sleep(1)

    if not CONTROL:
        fleet.freeze(*cells[0])
    need(backup("--resume") == (0 if CONTROL else 1), "--resume did not end as expected")
    target, restored = small_cluster(2, nodes=5)
    done = target.command("restore", "--from", fleet.path("backup"))
    if done.returncode != 0:
        need(not CONTROL, f"the restore failed: {done.stderr}")
        return "the restore refuses"
    values = restored.insist("MGET", *KEYS)
    expect(len(set(values)) == 1, f"restore exits 0 on a backup that failed, and {values.count(b'after')} of an MSET's {len(KEYS)} keys have its value")
    return "the MSET is whole"


check(story)
