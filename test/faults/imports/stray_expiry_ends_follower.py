#!/usr/bin/env python3
"""A resharding that was given up has left copies of some carts on another master. The carts have lifetimes, and the true ones are renewed.
The copies expire while a cluster follows, and their master tells its replicas to delete them. It needs valkey-server.

Right: the follower goes on, the cluster keeps the true carts, and the cut-over succeeds. CONTROL=1 gives the copies an hour."""
from following import Follower
from lib import *
from source_clusters import masters

CARTS = [f"{{b}}cart:{i}" for i in range(50)]  # slot 3300, of the first master


def story():
    fleet, client = small_cluster(4, nodes=5)
    owner, other, _ = masters(fleet)
    need(other.ask("CLUSTER", "SETSLOT", 3300, "IMPORTING", owner.ask("CLUSTER", "MYID")) == "OK", "no import")
    owner.ask.pipeline([("SET", key, "tea", "EX", 3600 if CONTROL else 15) for key in CARTS])
    due = time.monotonic() + 15
    need((reply := owner.ask("MIGRATE", "127.0.0.1", other.port, "", 0, 5000, "COPY", "KEYS", *CARTS)) == "OK", reply)
    need(other.ask("CLUSTER", "SETSLOT", 3300, "STABLE") == "OK", "not stable")
    owner.ask.pipeline([("EXPIRE", key, 3600) for key in CARTS])
    follower = Follower(fleet, "--follow", owner.url).start()
    follower.catch_up()
    need((done := follower.beside("--compare")).returncode == 0, done.stderr)
    need(client("EXISTS", *CARTS) == 50 and time.monotonic() < due, "the carts were not copied in time")
    time.sleep(due + 3 - time.monotonic())
    theirs, ours = owner.ask("EXISTS", *CARTS), client.insist("EXISTS", *CARTS)
    say(follower.said()[-900:])
    expect(fleet.running(follower.name), f"the follower ended: {follower.said()[-400:]}")
    done = follower.beside("--cut-over")
    expect(ours == theirs and done.returncode == 0, f"the source has {theirs} carts and the cluster {ours}; the cut-over exits {done.returncode}: {done.stderr[-200:]}")
    return "every cart is there"


check(story)
