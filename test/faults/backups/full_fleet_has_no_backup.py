#!/usr/bin/env python3
"""The fleet's own data has filled its disks. Clients go on trying to add carts, and deleting sessions, two in one DEL, and the operator takes a backup. There is no fault.

Right: every shard serves, so the backup is made. CONTROL=1 deletes one key at a time, and CONTROL=2 first enlarges the disks.
"""
import itertools

from lib import *

CONTROL = CONTROL or os.environ.get("CONTROL") == "1"


def story():
    fleet = Fleet()
    for i in range(5):
        os.mkdir(fleet.path(f"n{i}"))
        mount("-t", "tmpfs", "-o", "size=96m", "disk", fleet.path(f"n{i}"))
    fleet.spot(range(5))
    fleet.found(24)
    client, numbers = fleet.gateway(), itertools.count()
    need(set(client.pipeline([("SET", f"session:{i}", 1) for i in range(10000)])) == {"OK"}, "a write failed")
    taken = time.monotonic()
    while time.monotonic() - taken < 8:
        if client("SET", f"cart:{next(numbers)}", os.urandom(50_000)) == "OK":
            taken = time.monotonic()
    for name in fleet.address if os.environ.get("CONTROL") == "2" else []:
        system("mount", "-t", "tmpfs", "--options-mode", "ignore", "-o", "remount,size=300m", "disk", fleet.path(name))
    say("free MB of 96:", [shutil.disk_usage(fleet.path(name)).free >> 20 for name in fleet.address])
    numbers = itertools.count()
    filling = [] if os.environ.get("CONTROL") == "2" else [lambda: ("SET", os.urandom(8), os.urandom(50_000))] * 4
    with Load(client.port, filling), Load(client.port, [lambda: ("DEL", *(f"session:{next(numbers)}" for _ in range(1 if CONTROL else 2)))], pause=0.02) as load:
        done = fleet.spotkv("backup", "--seed", fleet.seeds, "--to", fleet.path("backup"), "--rate-mb", 3, seconds=90)
    say(len(load.calls), "deletions, of which", len(load.errors()), "failed;", fleet.health())
    expect(done.returncode == 0, f"the backup failed: {done.stderr[-250:]}")
    return "the backup was made"


check(story, private=True)
