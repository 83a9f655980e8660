#!/usr/bin/env python3
"""Eleven machines have right wall clocks, which nobody steps, and no time daemon. Five go down, and 40 s later the other six.
After the reboot the five start first, and a client takes a lock for 30 s on their shard. Then the six start.
A Valkey goes down and starts with the five, and gets the same lock.

Right: the lock lasts its 30 s, or the five refuse it. Control: all go down together."""
import ctypes

from lib import *
from valkeys import Valkey

APART, LIFETIME = 40, 30
TIME_ERROR = 5


def story():
    need(ctypes.CDLL(None).adjtimex(ctypes.create_string_buffer(512)) == TIME_ERROR, "a time daemon runs on this machine")
    mount("-t", "tmpfs", "none", "/dev/shm")
    fleet = Fleet(memory_mb=128)
    everyone = fleet.spot(range(1, 12))
    fleet.found(32, "--no-standbys")
    client, valkey = fleet.gateway(), Valkey()
    time.sleep(5)
    first = fleet.voters("lock")
    last = [name for name in everyone if name not in first]
    fleet.kill(*first)
    valkey.kill()
    if not CONTROL:
        with Load(client.port, [("SET", f"key{i}", "x") for i in range(16)], pause=0.5):
            time.sleep(APART)
    fleet.kill(*last, "gateway")

    reboot()
    fleet.seeds = fleet.addresses(first)
    for name in first:
        fleet.restart(name)
    valkey.start()
    client = fleet.gateway()
    if isinstance(refusal := client.insist("GET", "lock", seconds=45), Err):
        return f"the five do not serve alone ({refusal:.60})"
    began = time.monotonic()
    for server in client, valkey:
        need(server("SET", "lock", "mine", "NX", "EX", LIFETIME) == "OK", "the lock was not taken")
    for name in last:
        fleet.restart(name)
    within(LIFETIME - 5, lambda: client("EXISTS", "lock") == 0)
    finding = f"{time.monotonic() - began:.0f} s into a lock of {LIFETIME} s, its TTL is {client.insist('TTL', 'lock')} in spotkv, and {valkey('TTL', 'lock')} on Valkey"
    expect(client.insist("EXISTS", "lock") == 1, finding)
    return finding


check(story, private=True)
