#!/usr/bin/env python3
"""Four of five voters are lost. A twin of the fifth starts on an older image, and `recover` is run at once, with the twin as its seed.

Only the original has the last write. In a second case the survivor has no twin, and has merely restarted at another address.
In a third the twin has been restarted once.

Right: `recover` refuses beside the twin, and the write is there once the twin is stopped and it is run again. It does not refuse in the second case.
Control: no twin starts.
"""
from lib import *


def story(twin, restarted=False):
    fleet, client = small_cluster(1, nodes=5)
    with fleet:
        *lost, e = fleet.awake()
        save(client, {"k": b"old"})
        time.sleep(1)
        fleet.freeze(e)
        shutil.copytree(fleet.path(e), fleet.path("twin"))
        fleet.wake(e)
        time.sleep(2)
        saved = save(client, {"k": b"new"})
        time.sleep(2)
        fleet.kill(*lost)
        time.sleep(4)
        if twin:
            fleet.node("twin", *fleet.place[e], seeds=fleet.addresses(lost))
            if restarted:
                time.sleep(2)
                fleet.kill("twin")
                fleet.node("twin", *fleet.place[e], at=fleet.address["twin"], seeds=fleet.addresses(lost))
        else:
            fleet.kill(e)
            fleet.restart(e, at=free_address())
        fleet.seeds = fleet.address["twin" if twin else e]
        time.sleep(0.5)
        done = fleet.command("recover", *lost, "--accept-data-loss", "--nothing-else-runs", seeds=fleet.seeds)
        say(f"recover exits with {done.returncode}: {' '.join((done.stdout + done.stderr).split())}")
        if twin and done.returncode != 0:
            expect(f"stop the one at {fleet.address['twin']}" in done.stderr, "recover fails, and does not name the twin")
            fleet.kill("twin")
            fleet.seeds = fleet.address[e]
            done = fleet.command("recover", *lost, "--accept-data-loss", "--nothing-else-runs", seeds=fleet.seeds)
        expect(done.returncode == 0, f"recover fails: {done.stderr}")
        fleet.spot(range(6, 10))
        expect_saved(fleet.gateway(seeds=fleet.seeds), saved, 60, "after recover")
        return "the last write is there"


check(lambda: every_case({"a twin": lambda: story(not CONTROL), "a new address": lambda: story(False), "a restarted twin": lambda: story(not CONTROL, True)}))
