#!/usr/bin/env python3
"""The wave of old_leader_loses_writes.py with three deadlines: three machines of release 0.8 go after 30 s, one 2.5 s later, and one 5 s later.
The last one's notice came first, so the lead stays with the middle one.

Right: every confirmed write is read, if need be after `recover --accept-data-loss`.
Control: the last machine goes with the first three.
"""
import lib
from cells import *

SHARDS, APART, FORM = 8, 0 if CONTROL else int(E("APART", 4)), E("FORM", "copy")


def five_pools():
    need(E("LAST_SPOTKV"), "the earlier release is not named")
    new, lib._binary = lib._binary, E("LAST_SPOTKV")
    market = Cells(SHARDS, founding=(), pools=POOLS[:5])
    lib._binary = market.binary = new
    return market


def story(found=five_pools):
    market = found()
    keys, done = [f"cart{i}" for i in range(64)], threading.Event()
    value = lambda version: b"%09d" % version + os.urandom(16384)
    save(market.client(), {key: value(0) for key in keys})
    confirmed = {key: [0] for key in keys}

    def write(mine):
        client, version = market.client(), 0
        while not done.wait(0.06):
            key, version = random.choice(mine), version + 1
            if client("SET", key, value(version)) == "OK":
                confirmed[key].append(version)
    users = [threading.Thread(target=write, args=(keys[i::8],), daemon=True) for i in range(8)]
    for user in users:
        user.start()

    def thin(name):
        market.mbit = 6
        market.limit(name)
        market.mbit = 0
    leaving = market.machines()
    last = None if FORM == "copy" else leaving.pop()
    if FORM == "voter":
        thin(last)
    time.sleep(1.1 - time.time() % 1)
    market.reclaim(leaving[4:], 30 if CONTROL else 35)
    market.reclaim(leaving[:3], 30)
    market.later(2.5, lambda: market.reclaim(leaving[3:4], 30))
    if FORM == "copy":
        time.sleep(3)
        market.extra = ("--link-mbit", 6)
        thin(last := market.add("a3"))
        market.extra = ()
    elif FORM == "restart":
        time.sleep(15)
        market.kill(last)
    need(within(60, lambda: len(market.address) == 1), "nodes outlived their notice")
    done.set()
    if FORM == "restart":
        market.restart(last)
    market.unlimit(last)
    for user in users:
        user.join()

    def unreadable():
        client = market.client()
        return next((reply for key in keys if isinstance(reply := client("EXISTS", key), Err)), None)
    empty = 0
    if not within(10, lambda: not unreadable()):
        say(f"{market.status()['shards']['unavailable']} shards need `recover`")
        empty = market.recover("--nothing-else-runs")
        need(within(60, lambda: not unreadable()), f"after the recovery, {unreadable()}")
    client, total = market.client(), sum(map(len, confirmed.values()))
    found = {key: int(client.insist("GETRANGE", key, 0, 8) or -1) for key in keys}
    lost = sum(version > found[key] for key in keys for version in confirmed[key])
    expect(not lost, f"{sum(found[key] < confirmed[key][-1] for key in keys)} of {len(keys)} keys are old or gone, {lost} of {total} confirmed writes are lost, "
                     f"and {empty} of {SHARDS} shards had no copy")
    return f"every key has its last confirmed write, of {total}"


if __name__ == "__main__":
    check(story, private=True)
