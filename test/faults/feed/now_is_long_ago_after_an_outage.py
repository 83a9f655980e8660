#!/usr/bin/env python3
"""The shipper dies, and the application makes 100 more orders. Three of five machines then hang, and the shipper is started again meanwhile.
The operator runs `restore --until now` into another cluster, and a job runs `changes --until now`. Eight seconds later the machines wake.

Right: each has every order, which were all acknowledged before it began, or fails. CONTROL=1 starts the shipper a moment before the machines hang.
MB (150) of carts come before the orders, so that the shipper needs more than one segment to catch up.
"""
from concurrent.futures import ThreadPoolExecutor

from feeds import *


def story():
    east, client = small_cluster(2, nodes=5)
    spare, spare_client = small_cluster(2, nodes=5)
    feed, hung = Feed(east), east.awake()[2:]
    feed.ship()
    feed.await_base()
    time.sleep(2)
    east.kill("shipper")
    time.sleep(2)
    for i in range(int(os.environ.get("MB", 150))):
        save(client, {f"cart:{i % 10}": os.urandom(1_000_000)})
    orders = save(client, {f"order:{i}": b"paid" for i in range(100)})
    if CONTROL:
        feed.ship()
        time.sleep(2)
    east.freeze(*hung)
    time.sleep(3)
    if not CONTROL:
        feed.ship()
    time.sleep(3)
    with ThreadPoolExecutor() as pool:
        restore = pool.submit(feed.restore, spare, "--until", "now")
        changes = pool.submit(feed.changes, "--since", "start", "--until", "now", "--match", "order:*")
        time.sleep(8)
        east.wake(*hung)
    wrong, restore, changes = [], restore.result(), changes.result()
    say(restore.stdout, restore.stderr, changes.stderr, log_of(east, "shipper")[-600:])
    if restore.returncode == 0 and (n := spare_client.insist("EXISTS", *orders)) < len(orders):
        wrong.append(f"`restore --until now` exits with 0 and gives {n} of {len(orders)} orders")
    if changes.returncode == 0 and (n := len(changes.stdout.splitlines())) < len(orders):
        wrong.append(f"`changes --until now` exits with 0 after {n} of {len(orders)} orders")
    expect(not wrong, "; ".join(wrong))
    return f"no order is missing; they exited with {restore.returncode} and {changes.returncode}"


check(story)
