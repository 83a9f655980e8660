#!/usr/bin/env python3
"""A shard loses all its machines. An export begins, and waits for it, as it does for five minutes. The operator then runs `recover`,
which recreates the shard empty. A second export is made after that, before anybody has restored the keys.

Right: an export "copies shards as a backup does", and "appears only when it is complete". A backup is partial here and exits with 1.
So an export that exits with 0 has every saved key. CONTROL=1 restores the keys as the plan says, and only then exports.
"""
import re
from lib import *


def story():
    fleet = Fleet(memory_mb=128)
    fleet.spot(range(10))
    fleet.found(4, "--no-standbys")
    client = fleet.gateway()
    keys = list(save(client, {f"order:{i}": "paid" for i in range(600)}))
    need((done := fleet.command("backup", "--to", fleet.path("before"))).returncode == 0, done.stderr)
    fleet.kill(*fleet.voters(keys[0]))
    fleet.seeds = fleet.addresses(fleet.awake())
    fleet.spot(range(20, 23))
    time.sleep(5)

    def export(name):
        fleet.start(name, "export", "--seed", fleet.addresses(fleet.awake()), "--to", fleet.path(name + ".rdb"))
    if not CONTROL:
        export("waiting")
        time.sleep(12)
        need(fleet.running("waiting"), "the export did not wait")
    need((done := fleet.command("recover", "--all-silent", "--accept-data-loss")).returncode == 0, done.stderr)
    need(advice := re.search(r"--existing keep.*", done.stdout), "no shard lost all its copies")
    need(within(60, fleet.healthy), fleet.health())
    if CONTROL:
        need((done := fleet.command("restore", "--from", fleet.path("before"), *advice[0].split())).returncode == 0, done.stderr)
    say("a backup now exits with", fleet.command("backup", "--to", fleet.path("after")).returncode)
    export("later")
    wrong = []
    for name in {"waiting", "later"} & set(fleet.processes):
        code = fleet.processes[name].wait(60)
        with open(fleet.path(name + ".log")) as log:
            say(f"the {name} export exited with {code}:", log.read().splitlines()[-1])
        if code == 0:
            checked = fleet.spotkv("import", "--verify-only", "--from", fleet.path(name + ".rdb"))
            if (held := int(re.search(r"with (\d+) keys", checked.stdout)[1])) != len(keys):
                wrong.append(f"the {name} export exited with 0 and has {held} of {len(keys)} keys")
    expect(not wrong, "; ".join(sorted(wrong)))
    return "no export exited with 0 without a key"


check(story)
