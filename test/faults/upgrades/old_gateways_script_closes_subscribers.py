#!/usr/bin/env python3
"""The nodes are at format 7, and one gateway is still of 0.8, as step 5 of the upgrade allows. Through it a client saves orders and announces each,
in a script with SET and PUBLISH. A subscriber listens through a new gateway, and subscribes again whenever it is closed. Nothing fails.

Right: the subscriber stays connected, and gets every message. CONTROL=1 has both gateways new. LAST_SPOTKV names the release 92107043.
"""
import lib
from lib import *

ORDERS = 300


def story():
    old = shutil.which(os.environ.get("LAST_SPOTKV", ""))
    need(old, "LAST_SPOTKV must name the earlier release")
    fleet, client = small_cluster(8)
    need(within(20, lambda: client("GET", "x") is None and format_of(client) == 7), "the cluster is not at format 7")
    lib._binary, publisher = lib._binary if CONTROL else old, Client(free_port())
    fleet.start("other", "gateway", "--listen", f"127.0.0.1:{publisher.port}", "--seed", fleet.seeds)
    need(publisher.insist("GET", "x") is None, "the second gateway does not serve")
    heard, closes, ready = set(), [], threading.Event()

    def listen():
        while True:
            subscriber = Client(client.port, timeout=200, patient=True)
            if isinstance(subscriber("SUBSCRIBE", "orders"), Err):
                return
            ready.set()
            try:
                while True:
                    heard.add(subscriber._read()[2])
            except OSError:
                closes.append(1)
    threading.Thread(target=listen, daemon=True).start()
    need(ready.wait(10), "no subscription")
    for i in range(ORDERS):
        reply = publisher("EVAL", "redis.call('SET', KEYS[1], 'paid') return redis.call('PUBLISH', 'orders', ARGV[1])", 1, f"order:{i}", i)
        need(isinstance(reply, int), f"the script gave {reply}")
        time.sleep(0.03)
    time.sleep(3)
    expect(not closes and len(heard) == ORDERS, f"with no fault, the subscriber was closed {len(closes)} times, and got {len(heard)} of {ORDERS} messages")
    return "the subscriber stayed, and got every message"


check(story)
