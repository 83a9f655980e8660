#!/usr/bin/env python3
"""A fleet was full, and a third of its keys have been deleted. Clients overwrite those of 15 of its 24 shards with values of the same size, and some write across shards, with no error.
The operator takes a backup. With HOW=killed that is killed after 3 s. There is no other fault.

Right: the cluster keeps serving, since a backup's snapshots must never be why a machine is full.
Control: no backup is taken."""
import itertools

from lib import *


def story():
    fleet = Fleet()
    for i in range(5):
        os.mkdir(fleet.path(f"n{i}"))
        mount("-t", "tmpfs", "-o", "size=300m", "disk", fleet.path(f"n{i}"))
    fleet.spot(range(5))
    fleet.found(24)
    tags = fleet.key_of_each_shard(24)
    client, numbers, keys, taken = fleet.gateway(), itertools.count(), [], time.monotonic()
    while time.monotonic() - taken < 2:
        if client("SET", key := f"{{{tags[(n := next(numbers)) % 24]}}}:{n}", os.urandom(50_000)) == "OK":
            taken = time.monotonic()
            keys.append(key)
    random.shuffle(keys)
    for key in keys[::3]:
        need(not isinstance(client.insist("DEL", key), Err), "DEL failed")
    del keys[::3]
    keys = [key for key in keys if int(key.partition(":")[2]) % 24 < 15]
    need(within(40, lambda: all(client("SET", f"probe{i}", 1) == "OK" for i in range(100))), "the fleet stayed full")
    time.sleep(8)

    def free():
        return [shutil.disk_usage(fleet.path(name)).free >> 20 for name in fleet.address]
    with Load(client.port, [lambda: ("SET", random.choice(keys), os.urandom(50_000))] * 4 + [lambda: ("MSET", f"a{random.randrange(99)}", 1, f"b{random.randrange(99)}", 1)]) as load:
        time.sleep(8)
        need(not load.errors(), f"writes failed before the backup: {load.errors()[:1]}")
        say(len(keys), "keys; free MB:", free())
        began = time.monotonic()
        if not CONTROL:
            fleet.start("backup", "backup", "--seed", fleet.seeds, "--to", fleet.path("backup"), "--rate-mb", 2)
        time.sleep(3)
        if os.environ.get("HOW") == "killed" and not CONTROL:
            fleet.kill("backup")
        time.sleep(60)
    failed = [at - began for at, _, reply in load.calls if isinstance(reply, Err)]
    say("free MB:", free(), fleet.health(), "; the backup's exit code:", CONTROL or fleet.processes["backup"].poll())
    expect(not failed, f"{len(failed)} of {len(load.calls)} writes failed, from {min(failed, default=0):.0f} s to {max(failed, default=0):.0f} s after the backup began: {load.errors()[:1]}")
    return f"all {len(load.calls)} writes were taken"


check(story, private=True)
