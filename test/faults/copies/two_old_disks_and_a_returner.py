#!/usr/bin/env python3
"""All spot machines go with notice, so three on-demand machines are the only voters. The shards still take writes: none is parked.
One of the three crashes and stays down, and the operator takes snapshots of the other two. New spot machines come,
every shard is healthy again, and every key is overwritten.
Later the two fail, and are started from their snapshots. The third starts with them, on its own disk.
The spot nodes, which never restart, are paused for the first STALL (3) s of that start.

Right (docs/guarantees.md): "One or two old disks in a shard are always safe." No read is stale, and no acknowledged write is lost.
Control (CONTROL=1): the two return on their current disks, with the same pause.
"""
from lib import *

E, SHARDS, KEYS = os.environ.get, 12, 60
CONTROLLED = CONTROL or E("CONTROL") == "1"


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet = Fleet("--term-notice", "10s", memory_mb=128)
    fleet.environment["GOMAXPROCS"] = "2"
    anchors = *imaged, third = fleet.on_demand([1, 2, 3])
    fleet.seeds = fleet.addresses(anchors)
    spot = fleet.spot(range(1, 7))
    fleet.found(SHARDS)
    client = fleet.gateway(seeds=fleet.seeds)
    fleet.send(signal.SIGTERM, *spot)
    need(within(25, lambda: fleet.awake() == anchors), "the spot nodes did not stop")
    time.sleep(7)
    keys = list(save(client, {f"cart:{i}": b"old" for i in range(KEYS)}))

    fleet.kill(third)
    time.sleep(3)
    for name in imaged:
        fleet.freeze(name)
        take_image(fleet.path(name), fleet.path(name + ".image"))
        fleet.wake(name)
    spot = fleet.spot(range(7, 13))
    need(within(60, fleet.healthy), f"with new machines, {fleet.health()}")
    save(client, {key: b"new" for key in keys})
    time.sleep(7)  # so that their witnesses know of later disks

    fleet.kill(*imaged)
    for name in [] if CONTROLLED else imaged:
        revert(fleet.path(name), fleet.path(name + ".image"))
    time.sleep(8)
    need(within(30, fleet.healthy), f"without on-demand machines, {fleet.health()}")
    if stall := float(E("STALL", 3)):
        fleet.freeze(*spot)
        threading.Timer(stall, fleet.wake, spot).start()
    for name in anchors:
        fleet.restart(name)
    second = Client(free_port())
    fleet.start("second", "gateway", "--listen", f"127.0.0.1:{second.port}", "--seed", fleet.seeds)

    began, stale, added = time.monotonic(), {"first": [], "second": []}, {key: set() for key in keys}

    def use(name, port, mine):
        c, n = Client(port), 0
        while time.monotonic() < began + 12:
            key, n = random.choice(mine), n + 1
            if c("GET", key) == b"old":
                stale[name].append(time.monotonic() - began)
            if c("SADD", "items:" + key, f"{name}{n}") == 1:
                added[key].add(f"{name}{n}".encode())
            time.sleep(0.02)
    users = [threading.Thread(target=use, args=(name, c.port, keys[i::4]), daemon=True) for name, c in (("first", client), ("second", second)) for i in range(4)]
    for user in users:
        user.start()
    for user in users:
        user.join()
    wrong = [f"{len(times)} reads through the {name} gateway gave an overwritten value, from {min(times):.1f} s to {max(times):.1f} s after the start" for name, times in stale.items() if times]
    say(fleet.health() if not within(20, fleet.healthy) else "every shard is healthy")
    for name, c in ("first", client), ("second", second):
        replies = [c("SMEMBERS", "items:" + key) for key in keys]
        if lost := sum(len(added[key] - set(reply)) for key, reply in zip(keys, replies) if not isinstance(reply, Err)):
            wrong.append(f"{lost} of {sum(map(len, added.values()))} acknowledged writes are missing through the {name} gateway")
    expect(not wrong, "; ".join(wrong))
    return f"no read was stale, and all {sum(map(len, added.values()))} acknowledged writes are there"


check(story, private=True)
