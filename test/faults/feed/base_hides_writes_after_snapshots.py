#!/usr/bin/env python3
"""A cluster with a feed is started again from snapshots of its disks, with --trust-copy. Between the snapshots and the loss, the application
has only published messages, and the shipper has taken a base. So no key is lost, and there is no gap. The application then makes 100 orders.

Right: `restore --until now` and `changes --since start` have every order, or fail. CONTROL=1 starts the nodes from their own disks.
WRITES=1 sets keys in place of the messages, so that there is a gap, and looks only at `changes --skip-gaps`, for orders made well after the gap.
"""
from feeds import *

WRITES = os.environ.get("WRITES")


def story():
    east, client = small_cluster(2, nodes=5)
    spare, spare_client = small_cluster(2, nodes=5)
    feed, nodes = Feed(east), east.awake()
    feed.ship()
    feed.await_base()
    save(client, {f"early:{i}": b"paid" for i in range(20)})
    time.sleep(3)
    east.freeze(*nodes)
    for name in nodes:
        system("cp", "-a", "--sparse=always", east.path(name), east.path(name + ".snapshot"))
    east.wake(*nodes)
    for i in range(400):
        client.insist("SET" if WRITES else "PUBLISH", f"news:{i}", "hello")
    east.kill("shipper")
    feed.ship("--every", "5s", name="second")
    need(within(40, lambda: "Backed up" in log_of(east, "second")), log_of(east, "second")[-300:])
    east.kill("second", "gateway", *nodes)

    for name in [] if CONTROL else nodes:
        shutil.rmtree(east.path(name))
        os.rename(east.path(name + ".snapshot"), east.path(name))
    for name in nodes:
        east.node(name, *east.place[name], *(() if CONTROL else ("--trust-copy",)), at=east.address[name])
    need(within(60, east.healthy), east.health())
    client = east.gateway()
    if WRITES:
        feed.changes("--since", "start", "--checkpoint", east.path("checkpoint"), seconds=3)
    feed.ship()
    time.sleep(5)
    orders = save(client, {f"order:{i}": b"paid" for i in range(100)})

    wrong = []
    done = feed.changes("--since", "start", "--until", "now", "--match", "order:*", *(("--skip-gaps", "--checkpoint", east.path("checkpoint")) if WRITES else ()))
    say(done.stderr)
    if done.returncode == 0 and (n := done.stdout.count('"key":"order:')) < len(orders):
        wrong.append(f"`changes` exits with 0 after {n} of {len(orders)} orders")
    if not WRITES:
        done = feed.restore(spare, "--until", "now")
        say(done.stdout, done.stderr, log_of(east, "shipper")[-500:])
        if done.returncode == 0 and (n := spare_client.insist("EXISTS", *orders)) < len(orders):
            wrong.append(f"`restore --until now` exits with 0 and gives {n} of {len(orders)} orders")
    need(client.insist("EXISTS", *orders) == len(orders), "the cluster lacks orders")
    expect(not wrong, "; ".join(wrong))
    return f"no order is missing; the last tool exited with {done.returncode}"


check(story, private=True)
