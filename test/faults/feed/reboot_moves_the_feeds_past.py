#!/usr/bin/env python3
"""Good orders are confirmed, the time is noted, and a bad deploy spoils one order. The whole cell then reboots, and is down for 20 s.
Every wall clock is right all the time, and no time daemon runs. Afterwards the operator goes back to the noted time, in two ways.

Right: `restore --until` and `restore --undo` both keep every order that was confirmed before that time.
CONTROL=1 stops the nodes for as long, with no reboot.
"""
from feeds import *


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    (east, client), (spare, spare_client) = small_cluster(2), small_cluster(2, nodes=5)
    feed, nodes = Feed(east), east.awake()
    feed.ship()
    feed.await_base()
    time.sleep(15)
    orders = {}
    for i in range(30):
        orders |= save(client, {f"order:{i}": b"paid"})
        time.sleep(0.5)
    time.sleep(1)
    noted = date()
    time.sleep(1)
    save(client, {"order:0": b"spoilt"})
    time.sleep(3)
    dates = lambda: [line["ts_ms"] for line in map(json.loads, feed.changes("--since", "start", "--until", "now", "--match", "order:29").stdout.splitlines())]
    before = dates()

    east.send(signal.SIGUSR1, *nodes)
    need(within(20, lambda: not east.awake()), "the nodes do not stop")
    east.kill("shipper")
    if not CONTROL:
        reboot()
    time.sleep(20)
    for name in nodes:
        east.restart(name)
    need(within(60, east.healthy), east.health())
    feed.ship()
    client.insist("SET", "other", 1)
    time.sleep(15)
    say("the ts_ms of order:29 was", before, "and is", dates())

    wrong = []
    done = feed.restore(spare, "--until", noted)
    if done.returncode == 0 and (has := spare_client.insist("EXISTS", *orders)) < len(orders):
        wrong.append(f"restore --until exits with 0 and gives {has} of {len(orders)} orders")
    say(done.stdout, done.stderr)
    done = feed.restore(east, "--until", noted, "--match", "order:*", "--undo")
    if (has := client.insist("EXISTS", *orders)) < len(orders):
        wrong.append(f"--undo exits with {done.returncode} and deletes {len(orders) - has} of {len(orders)} orders that were confirmed before its time")
    say(done.stdout[-300:], done.stderr)
    expect(not wrong, "; ".join(wrong))
    need(done.returncode == 0, done.stderr)
    return "every order from before that time is kept"


check(story, private=True)
