#!/usr/bin/env python3
"""Three of five machines get half a minute of notice from a mock of AWS's metadata service. At the deadline their systems shut down,
so the nodes get SIGTERM, and exit by themselves 30 s later.

Right (P78, P19, P6): SIGTERM cannot be withdrawn, so the shards stay parked, and every saved key can be read afterwards.
Control: the machines are killed at the deadline. BEFORE sends the signal so many seconds before it.
"""
from aws import Metadata
from lib import *


def story():
    metadata = Metadata()
    fleet = Fleet()
    fleet.spot([1, 2])
    doomed = fleet.spot([3, 4, 5], *metadata.flags)
    fleet.found(8)
    client = fleet.gateway()
    saved = save(client, {f"cart{i}": b"%d" % i for i in range(40)})
    deadline = metadata.announce(32)
    time.sleep(deadline - int(os.environ.get("BEFORE", 0)) - time.time())
    say("at the signal, SET gets", client("SET", "probe", 1))
    fleet.kill(*doomed) if CONTROL else fleet.send(signal.SIGTERM, *doomed)
    time.sleep(deadline + 12 - time.time())
    say("12 s after the deadline, SET gets", client("SET", "probe", 2), "and", fleet.health())
    need(within(40, lambda: not any(map(fleet.running, doomed))), "nodes outlived SIGTERM")
    fleet.seeds = fleet.addresses(["n1", "n2"])
    fleet.spot([6, 7, 8])
    if within(20, lambda: not unread(client, saved)):
        return "every saved key can be read"
    say(fleet.command("recover", "--all-silent", "--dry-run").stdout)
    raise Wrong(f"20 s after they have gone and three new ones have come, {unread(client, saved)}")


check(story)
