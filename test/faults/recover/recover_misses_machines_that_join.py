#!/usr/bin/env python3
"""All five voters of a shard stop answering, and the operator runs `recover` with a --fence-command that stops an instance and waits, as in the manual.
While that runs, new machines join, and one or all of the five answer again. The stop is a SIGTERM, so they hand the shard to new machines, and exit.

Right: `recover` rebuilds from the latest survivor, which "may be a copy which a leaving machine handed on", "deletes no copy", and plans again after fencing.
So if it exits with 0, every key can be read. CONTROL=1 starts the new machines before `recover`.
"""
from lib import *


def play(fleet, returning):
    fleet.spot(range(10))
    fleet.found(2, "--no-standbys")
    saved = save(fleet.gateway(), {f"order:{i}": b"paid" * 500 for i in range(400)})
    lost = fleet.voters("order:0")
    fleet.freeze(*lost)
    fleet.seeds = fleet.addresses(fleet.awake())
    time.sleep(6)

    def grow():
        for name in list(fleet.address):
            fleet.node("new-" + name, *fleet.place[name])
        time.sleep(6)
    if CONTROL:
        grow()
    asked, off = fleet.path("asked"), fleet.path("off")
    fleet.start("recover", "recover", "--seed", fleet.seeds, "--all-silent", "--accept-data-loss",
                "--fence-command", f"touch {asked}; for i in $(seq 900); do [ -e {off} ] && exit 0; sleep .1; done; exit 1")
    need(within(40, lambda: os.path.exists(asked)), "the fence command did not run")
    if not CONTROL:
        grow()
    fleet.kill(*lost[returning:])
    fleet.wake(*lost[:returning])
    time.sleep(4)
    fleet.send(signal.SIGTERM, *lost[:returning])
    need(within(45, lambda: not any(map(fleet.running, lost))), "the lost machines did not stop")
    fresh = fleet.command("recover", "--all-silent", "--dry-run")
    say("a fresh plan:", fleet.health(), fresh.stdout)
    need(fresh.returncode == 0 and "Recreate" not in fresh.stdout, "the shard was not handed on")
    open(off, "w").close()
    code = fleet.processes["recover"].wait(60)
    with open(fleet.path("recover.log")) as log:
        say(log.read())
    if code:
        return "recover stopped"
    time.sleep(15)
    replies = fleet.gateway().pipeline([("GET", key) for key in saved])
    gone, failed = replies.count(None), sum(isinstance(r, Err) for r in replies)
    expect(not gone + failed, f"a live machine had the shard, and recover exited with 0. Now {gone} of {len(saved)} keys are absent, {failed} fail, and {fleet.health()}")
    return "every key is there"


def case(returning):
    """It shows only if no old machine gets a copy, which is up to the planner."""
    for _ in range(2):
        with Fleet(memory_mb=128) as fleet:
            if (finding := play(fleet, returning)) != "recover stopped":
                break
    return finding


check(lambda: every_case({"one returns": lambda: case(1), "all return": lambda: case(5)}))
