#!/usr/bin/env python3
"""All spot machines get 30 s of notice. One on-demand machine stays, with room, and every shard is anchored on it.
Its disk stalls from BEFORE (8) s before the deadline until 1 s after it, as a network volume may. Its process runs on, and the disk loses nothing.
The operator then runs `recover` if the shards need it.

Right (docs/replication.md): three doomed voters' "leader answers only once a member that outlasts them has the write too". No confirmed write is missing.
Control (CONTROL=1): the whole process is paused for the same time.
It needs /dev/fuse, and `go` for testdata/powerfs.go (or POWERFS), which is paused to stall the disk.
"""
from cells import *
from power_cuts import Disk, build_helper, take_helper

SHARDS, BEFORE = 24, float(E("BEFORE", 8))


class Volumes(Cells):
    disk = None

    def path(self, name):
        if name != "n1":
            return super().path(name)
        if not self.disk:
            take_helper(self)
            self.disk = Disk(self.path("volume"))
        return os.path.join(self.disk.point, "data")


def story():
    market = Volumes(SHARDS, founding=(), on_demand=1)
    need(within(60, lambda: market.status()["shards"].get("anchored") == SHARDS), "not every shard has an anchor")
    added, done = {f"cart{i}": set() for i in range(100)}, threading.Event()

    def write(user):
        client, n = market.client(), 0
        while not done.wait(0.01):
            key, n = random.choice(list(added)), n + 1
            if client("SADD", key, f"{user}.{n}") == 1:
                added[key].add(f"{user}.{n}".encode())
    users = [threading.Thread(target=write, args=(i,), daemon=True) for i in range(6)]
    for user in users:
        user.start()

    market.reclaim(market.machines(*POOLS), 30)
    deadline, stalled = max(market.notices.values()), market.processes["n1"] if CONTROL else market.disk.process
    for moment, which in (-BEFORE, signal.SIGSTOP), (float(E("UNTIL", 1)), signal.SIGCONT):
        time.sleep(max(0, deadline + moment - time.time()))
        stalled.send_signal(which)
    time.sleep(max(0, deadline + 1 - time.time()))
    done.set()
    for user in users:
        user.join()

    def unreadable():
        client = market.client()
        return next((reply for key in added if isinstance(reply := client("SCARD", key), Err)), None)
    if not within(15, lambda: not unreadable()):
        say(f"{market.status()['shards']['unavailable']} shards need `recover`")
        market.recover("--nothing-else-runs")
        need(within(60, lambda: not unreadable()), f"after the recovery, {unreadable()}")
    client, confirmed = market.client(), sum(map(len, added.values()))
    lost = sum(len(members - set(client.insist("SMEMBERS", key))) for key, members in added.items())
    expect(not lost, f"{lost} of {confirmed} confirmed writes are gone")
    return f"all {confirmed} confirmed writes are there"


build_helper()
check(story, private=True)
