#!/usr/bin/env python3
"""A backup of five machines is interrupted. Transactions go on, four machines are restarted one by one, and the fifth is lost.

Every shard still serves. The backup is resumed three times, as each run advises.
Right: it starts again by itself, and finishes. CONTROL=1 restarts the fifth machine too.
"""
from lib import *

KEYS = [f"k{i}" for i in range(40)]


def story():
    fleet, client = small_cluster(4, nodes=5)

    def mset(value):
        need(client.insist("MSET", *[word for key in KEYS for word in (key, value)]) == "OK", "MSET failed")

    mset(os.urandom(20000))
    fleet.start("first", "backup", "--seed", fleet.seeds, "--to", place := fleet.path("backup"), "--rate-mb", 0.05, "--parallel", 1)
    need(within(30, lambda: os.path.exists(place + "/progress.json"), pause=0.02) and fleet.running("first"), "the backup was not caught half way")
    fleet.kill("first")
    mset("new")
    for _ in range(30):  # so that a restart replays no log from before the cut
        save(client, {f"other{i}": os.urandom(20000) for i in range(20)})
    time.sleep(3)
    for name in ["n1", "n2", "n3", "n4"] + ["n5"] * CONTROL:
        fleet.send(signal.SIGUSR1, name)
        need(within(20, lambda: not fleet.running(name)), f"{name} did not stop")
        fleet.node(name, *fleet.place[name], at=fleet.address[name], seeds=fleet.addresses(fleet.awake()))
        need(within(40, fleet.healthy), "the cluster did not get healthy")
    if not CONTROL:
        fleet.kill("n5")
    mset("newer")
    for _ in range(3):
        if (done := fleet.command("backup", "--to", place, "--resume", "--patience", "5s")).returncode == 0:
            return "the resumed backup finished"
    raise Wrong(f"every shard serves, and the third --resume still says: {done.stderr.partition('error: ')[2]}")


check(story)
