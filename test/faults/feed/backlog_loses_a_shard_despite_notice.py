#!/usr/bin/env python3
"""The feed's shipper is away while a few carts are overwritten again and again. The cluster has 1 MB of keys, and one shard keeps MB (200) of changes,
far below the 4 GiB at which they are dropped. Then its six machines get 30 s of notice, and six empty ones in other pools join at once.
Links are stated as LINK (40) Mbit/s, so that a run is short. That is in the same ratio as 3.7 GB on the Terraform module's 750 Mbit/s.

Right (docs/guarantees.md, "No write or rescue waits for the feed"): every key is there after the deadline. A gap in the feed would be fine.
CONTROL=1 leaves the shipper running. ROOM=100 has no limit on the links, and gives the new machines that --capacity-mb.
"""
from feeds import *

MB, LINK, ROOM, NOTICE = int(os.environ.get("MB", 200)), os.environ.get("LINK", 40), os.environ.get("ROOM"), 30


def story():
    fleet = Fleet("--term-notice", f"{NOTICE}s")
    old = fleet.spot(range(1, 7))
    fleet.found(4)
    client, feed = fleet.gateway(), Feed(fleet)
    feed.ship()
    feed.await_base()
    if not CONTROL:
        fleet.kill("shipper")
    saved = save(client, {f"order:{i}": b"paid" for i in range(200)})
    for i in range(MB * 10):
        saved |= save(client, {f"{{shop}}cart:{i % 10}": os.urandom(100_000)})
    fleet.flags += () if ROOM else ("--link-mbit", LINK)  # only now, since it also paces those writes
    for name in [] if ROOM else old:
        fleet.send(signal.SIGUSR1, name)
        need(within(20, lambda: not fleet.running(name)), f"{name} did not stop")
        fleet.node(name, *fleet.place[name], at=fleet.address[name], seeds=fleet.addresses(fleet.awake()))
        time.sleep(2)
        need(within(40, fleet.healthy), fleet.health())
    time.sleep(5)

    fleet.send(signal.SIGTERM, *old)
    deadline = time.monotonic() + NOTICE
    new = fleet.spot(range(7, 13), *(("--capacity-mb", ROOM) if ROOM else ()))
    emptied = within(NOTICE, lambda: not any(map(fleet.running, old)))
    say(f"the old machines ended {deadline - time.monotonic():.0f} s before the deadline" if emptied else "the old machines ran to the deadline")
    fleet.kill(*old)
    client = fleet.gateway(seeds=fleet.addresses(new))
    probes = dict(list(saved.items())[-30:])
    if not within(20, lambda: not any(unread(client, {key: probes[key]}) for key in probes)):
        plan = fleet.command("recover", "--all-silent", "--dry-run")
        say(plan.stdout, plan.stderr)
        lost = (plan.stdout + plan.stderr).count("ALL ITS DATA IS LOST")
        raise Wrong(f"after {NOTICE} s of notice {fleet.health()}, and `recover` finds no copy of {lost}")
    expect_saved(client, saved, 10, "after the wave")
    return f"all {len(saved)} keys outlived the wave"


check(story)
