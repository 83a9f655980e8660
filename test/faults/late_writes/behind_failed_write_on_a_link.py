#!/usr/bin/env python3
"""As the first case of behind_failed_write.py, but on a link of 100 Mbit/s (MBIT), which the gateway reads faster than it brings.

One client sends 100,000 RPUSHes of an order's events to one list, in one write to its socket and before it reads any reply.
The shard's majority is paused for 3 s, so the first of them fail.

Right: once a write has failed, none behind it in that pipeline is applied. So the list is a prefix of what was sent.
Control: the link has no limit. Needs `tc`.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

SENT = 100_000


def attempt(fleet, client, key):
    need(within(60, fleet.healthy) and client.insist("DEL", key) == 0, "the cluster did not get healthy")
    commands = [("RPUSH", key, f"{n:0100}") for n in range(SENT)]
    paused = fleet.voters(key)[:3]
    fleet.freeze(*paused)
    timer = threading.Timer(3, fleet.send, (signal.SIGCONT, *paused))
    timer.start()
    replies = Client(client.port, timeout=60).pipeline(commands)
    timer.join()
    fleet.frozen.clear()
    if not isinstance(replies[0], Err):
        return None
    need(not str(replies[-1]).startswith("LOST"), f"the connection was lost: {replies[-1]}")
    confirmed = [n for n, reply in enumerate(replies) if not isinstance(reply, Err)]
    if confirmed:
        head = client.insist("LRANGE", key, 0, 0)
        hole = f"the first is {int(head[0])}, and it has {client.insist('LLEN', key)}"
        raise Wrong(f"event 0 got {replies[0].split()[0]}, and {len(confirmed)} behind it were confirmed, from {confirmed[0]} on; in the list, {hole}")
    return "none behind the failed write was applied"


def story():
    fleet, client = small_cluster(2, nodes=5)
    system("ip", "link", "set", "lo", "mtu", 1500)
    if not CONTROL:
        system("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", os.environ.get("MBIT", "100") + "mbit", "burst", "8k", "limit", "20m")
    need(findings := [f for i in range(4) if (f := attempt(fleet, client, f"order{i}"))], "the first write never failed")
    return f"in {len(findings)} pipelines, {findings[0]}"


check(story, private=True)
