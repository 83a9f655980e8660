#!/usr/bin/env python3
"""The shipper is away while carts in all 32 shards are overwritten. Each shard keeps under 1 MiB of changes, and each node less than its limit.
All five machines get 30 s of notice, and one joins, whose link carries the keys in about SECONDS_OF_KEYS (18).

Right: every key is there after the deadline. CONTROL=1 has no feed. SHIPPING=1 leaves the shipper running.
SHARDS=1 has the keys in one shard, and CART_BYTES=400 makes the changes many and small.
"""
from feeds import *

LINK, SECONDS = 16, int(os.environ.get("SECONDS_OF_KEYS", 18))
SHARDS, CART_BYTES = int(os.environ.get("SHARDS", 32)), int(os.environ.get("CART_BYTES", 20_000))


def story():
    fleet = Fleet("--term-notice", "30s")
    old = fleet.spot(range(1, 6))
    fleet.found(SHARDS)
    client, feed = fleet.gateway(), Feed(fleet)
    saved = save(client, {f"order:{i}": os.urandom(20_000) for i in range(SECONDS * 100)})
    if not CONTROL:
        feed.ship()
        feed.await_base()
    if not CONTROL and not os.environ.get("SHIPPING"):
        fleet.kill("shipper")
    for i in range(900):
        saved |= save(client, {f"cart:{(i + n) % 128}": os.urandom(CART_BYTES) for n in range(20_000 // CART_BYTES)})
    fleet.flags += "--link-mbit", LINK
    for name in old:
        fleet.send(signal.SIGUSR1, name)
        need(within(20, lambda: not fleet.running(name)), f"{name} did not stop")
        fleet.node(name, *fleet.place[name], at=fleet.address[name], seeds=fleet.addresses(fleet.awake()))
        time.sleep(2)
        need(within(40, fleet.healthy), fleet.health())
    time.sleep(5)
    new = fleet.node("new", "p9", "z1", seeds=fleet.addresses(old))
    within(5, lambda: "in the cluster" in log_of(fleet, new), pause=0.02)
    fleet.send(signal.SIGTERM, *old)
    began = time.monotonic()
    within(30, lambda: not any(map(fleet.running, old)))
    say(f"the old machines ran for {time.monotonic() - began:.0f} s; drops:", sum(log_of(fleet, n).count("dropping changes") for n in old))
    fleet.kill(*old)
    say("MB of tables:", [sum(map(os.path.getsize, glob.glob(fleet.path(n) + "/replicas/tables/*"))) // 10**6 for n in (*old, new)])
    time.sleep(10)
    plan = fleet.command("recover", "--all-silent", "--dry-run")
    lost = (plan.stdout + plan.stderr).count("ALL ITS DATA IS LOST")
    say(fleet.status().get("shards"))
    expect(not lost, f"after 30 s of notice `recover` finds no copy of {lost} of {SHARDS} shards")
    return "every shard has a copy"


check(story)
