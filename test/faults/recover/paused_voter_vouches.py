#!/usr/bin/env python3
"""As fenced_voter_vouches.py, but the node that the first recovery fences is paused, and wakes when all the others are lost.

Right: `recover` stops. If it goes ahead, saying that no saved write is missing, every key has its latest value.
Control: the first recovery and the new writes are left out. The other of the pair is simply lost.
"""
from lib import *

SHARDS, KEYS = 8, [f"k{i}" for i in range(32)]


def story():
    fleet = Fleet(memory_mb=128)
    _, paused, *reclaimed = fleet.spot(range(1, 6))
    fleet.found(SHARDS)
    client = fleet.gateway()
    saved = save(client, dict.fromkeys(KEYS, b"old"))
    fleet.send(signal.SIGTERM, *reclaimed)
    need(within(40, lambda: not any(map(fleet.running, reclaimed))), "nodes outlived their notice")
    time.sleep(4)
    need(fleet.status()["shards"]["parked"] == SHARDS, "the shards did not park")
    fleet.freeze(paused)
    time.sleep(2)

    if not CONTROL:
        need(fleet.command("recover", "--all-silent").returncode == 0, "the first recovery failed")
        fleet.spot(range(6, 10))
        saved = save(client, dict.fromkeys(KEYS, b"new"))

    fleet.kill(*fleet.awake())
    fleet.wake(paused)
    fleet.seeds = fleet.address[paused]
    fleet.spot(range(11, 15))
    time.sleep(10)
    done = fleet.command("recover", "--all-silent", seeds=fleet.seeds)
    say(*done.stdout.splitlines()[:2], done.stderr)
    if done.returncode != 0:
        return "recover stopped"
    client = fleet.gateway()
    replies = [client.insist("GET", key) for key in KEYS]
    need(not any(isinstance(reply, Err) for reply in replies), "keys cannot be read after the recovery")
    stale = [reply for key, reply in zip(KEYS, replies) if reply != saved[key]]
    expect(not stale, f"recover went ahead without --accept-data-loss, and {len(stale)} of {len(KEYS)} keys went back to {stale[:1]}")
    return "every key has its latest value"


check(story)
