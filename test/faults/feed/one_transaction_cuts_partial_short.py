"""Clients make transfers across tags. One shard loses its majority. The others take plain orders for 10 s more, while the shipper runs. Then the cluster is lost.

Right: `restore --until latest --partial` has the healthy shards' orders, which share no key with any transfer.
CONTROL=1 ends the transfers 3 s before the shard goes down.
"""
from feeds import *


def story():
    fleet, client = small_cluster(8, nodes=12)
    feed = Feed(fleet)
    feed.ship()
    feed.await_base()
    keys = fleet.key_of_each_shard(8)
    with Load(client.port, [lambda: ("MSET", *[w for key in random.sample(keys, 2) for w in (f"{{{key}}}account{random.randrange(10**6)}", 1)])] * 2, pause=0.005) as load:
        time.sleep(3)
        if CONTROL:
            load.done.set()
            time.sleep(3)
        voters = [set(fleet.voters(key)) for key in keys]
        victims = min((random.sample(sorted(some), 3) for some in voters * 20), key=lambda three: sum(set(three) <= some for some in voters))
        fleet.kill(*victims)
    time.sleep(3)
    healthy = [key for key in keys if client("SET", f"{{{key}}}probe", 1) == "OK"]
    need(0 < len(healthy) < 8, f"{len(healthy)} shards are up")
    orders = {}
    for i in range(100):
        orders |= save(client, {f"{{{healthy[i % len(healthy)]}}}order:{i}": b"paid"})
        time.sleep(0.1)
    time.sleep(float(os.environ.get("WAIT", 4)))
    fleet.kill(*fleet.awake(), "gateway", "shipper")
    other, other_client = small_cluster(2, nodes=5)
    done = feed.restore(other, "--until", "latest", "--partial")
    say(log_of(fleet, "shipper")[-600:], done.stdout, done.stderr)
    got = other_client("MGET", *orders).count(b"paid")
    expect(got == 100, f"{len(healthy)} of 8 shards stayed up, and the partial restore has {got} of their 100 orders")
    return "the restore has every order"


check(story)
