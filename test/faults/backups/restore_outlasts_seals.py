#!/usr/bin/env python3
"""A restore takes eight days. (The brief's 40 TB take over nine at the default --rate-mb.) Nobody flushes anything.

The days are passed by suspending every machine, the command's too, in two steps of four days, each followed by time for the job to renew its note.

Right: the restore exits with 0, and every key is there.
Control: it takes six days.
"""
from lib import *
from skew import BOOTTIME, Counters

STEP = (3 if CONTROL else 4) * 86400


def story():
    fleet, client = small_cluster(8, nodes=5, memory_mb=128)
    saved = save(client, {f"k{i}": os.urandom(10000) for i in range(1200)})
    need(fleet.command("backup", "--to", fleet.path("backup")).returncode == 0, "the backup failed")
    fleet.kill(*fleet.processes)
    backup = fleet.path("backup")

    fleet = Counters(BOOTTIME, memory_mb=128)
    fleet.spot(range(1, 6))
    fleet.found(8)
    client = fleet.gateway()
    fleet.start("restore", "restore", "--seed", fleet.seeds, "--from", backup, "--rate-mb", 0.2, "--parallel", 1)
    need(within(40, lambda: client("DBSIZE") > 250), "the restore did not get on")
    for step in 1, 2:
        need(fleet.running("restore"), "the restore ended too soon")
        need(client.insist("SET", "witness", "x", "EX", STEP - 3600) == "OK", "SET failed")
        fleet.freeze(*fleet.address)
        fleet.clocks(step * STEP, *fleet.processes)
        fleet.wake(*fleet.address)
        time.sleep(17)
        need(client.insist("GET", "witness") is None, "the days have not passed")
    need(fleet.running("restore"), "the restore ended too soon")
    code = fleet.processes["restore"].wait(90)
    with open(fleet.path("restore.log")) as log:
        said = log.read().splitlines()[-1]
    expect_saved(client, saved, 10, "after the restore")
    expect(code == 0, f"every key is there, and nothing was flushed, but the restore exits with {code}: {said}")
    return said


check(story)
