#!/usr/bin/env python3
"""All five spot machines get 30 s of notice: three at once, and two APART (4) s later. Nothing else fails.
One new machine joins 3 s into the wave. Its stated link of 6 Mbit/s carries the 1 MB of data in under 2 s.
Clients overwrite that data faster than this link carries it. This is writers_outrun_the_last_copy.py, but for the later notices.

FORM=voter: the fifth machine stays, and has the thin link. Only the fourth's notice is later.
FORM=restart: the same, with no limit on any link. The fifth is killed 15 s before the first deadline, and starts again after the last.

Right: writes are slowed or refused, and every confirmed one is read, if need be after `recover --accept-data-loss`.
Control (CONTROL=1): all notices come with the first, so no machine lives longer, and some live shorter.
"""
from cells import *

SHARDS, APART, FORM = 8, 0 if CONTROL else int(E("APART", 4)), E("FORM", "copy")


def five_pools():
    return Cells(SHARDS, founding=(), pools=POOLS[:5])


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
    market.reclaim(leaving[:3], 30)
    market.later(APART, lambda: market.reclaim(leaving[3:], 30))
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
