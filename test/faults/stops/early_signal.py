#!/usr/bin/env python3
"""A node or gateway gets a signal early in its life, as from `systemctl restart … && systemctl reload …`.
Its settings come through a pipe, which holds it at that point for as long as the check likes.

No program can catch a signal in its very first instant. To systemd a death by SIGHUP is a clean exit, so the units must restart after one.

Right: no SIGHUP ends a process, and every SIGUSR1 or SIGTERM ends a node.
Control: the signals come 1 s after the settings.
"""
import re
import sys

sys.dont_write_bytecode = True
from lib import *

UNITS = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../deploy/debian")


def story():
    fleet, _ = small_cluster(2, memory_mb=128)

    def case(role, which):
        scratch = tempfile.mkdtemp(dir=fleet.dir)
        os.mkfifo(settings := scratch + "/settings")
        own = ("--dir", scratch + "/data", "--pool", "p", "--zone", "z") if role == "node" else ("--seed", fleet.seeds)
        fleet.start("early", role, "--listen", free_address(), "--config", settings, *own)
        with open(settings, "w") as pipe:  # which returns once the process reads it
            pipe.write("log-level: info\n")
            pipe.flush()
            if not CONTROL:
                fleet.send(which, "early")
                time.sleep(0.1)
        if CONTROL:
            time.sleep(1)
            fleet.send(which, "early")
        ended = within(1 if which == signal.SIGHUP else 5, lambda: not fleet.running("early"), pause=0.02)
        status = fleet.processes["early"].poll()
        fleet.kill("early")
        expect(ended != (which == signal.SIGHUP), "it died" if ended else "it went on running")
        expect(not status, f"it ended with {status}")
        with open(f"{UNITS}/spotkv-{role}.service") as unit:
            expect(re.search(r"^RestartForceExitStatus=.*SIGHUP", unit.read(), re.M), "its unit does not restart it after a SIGHUP")
        return "as it should"

    cases = [("node", signal.SIGHUP), ("gateway", signal.SIGHUP), ("node", signal.SIGUSR1), ("node", signal.SIGTERM)]
    return every_case({f"a {role} with {which.name}": lambda role=role, which=which: case(role, which) for role, which in cases})


check(story)
