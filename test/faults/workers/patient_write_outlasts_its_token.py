#!/usr/bin/env python3
"""Clients repeat a patient script. A stall of the nodes leaves their writes in doubt, and then their gateway stands still for 120 s.
It holds their writes for four minutes more. Patient writes through another gateway keep the shards sweeping.

Right: every script gets its reply, as from a Valkey that stood still. None may count twice in any case. Control: the pause lasts 10 s."""
from concurrent.futures import ThreadPoolExecutor

import lib
from lib import *

lib.TIME_LIMIT = 480
CLIENTS = 32


def story():
    fleet, first = small_cluster(4, nodes=5)
    second = Client(free_port())
    fleet.start("second", "gateway", "--listen", f"127.0.0.1:{second.port}", "--seed", fleet.addresses(fleet.awake()))
    need(within(30, lambda: format_of(first) >= 8) and second.insist("SET", "up", 1) == "OK", "the gateways are not ready")
    over = threading.Event()

    def count(number):
        """Returns the client's first error, if it gets one."""
        client, key, counted = Client(first.port, timeout=450, patient=True), f"rq:count{number}", 0
        while not over.is_set():
            reply = client("EVAL", "return redis.call('incr', KEYS[1])", 1, key)
            counted += 1
            if isinstance(reply, Err):
                expect(int(Client(second.port).insist("GET", key) or 0) <= counted, f"{key} was counted twice")
                return reply
            expect(reply == counted, f"call {counted} of {key} got {reply}")

    others = Client(second.port, patient=True)
    with ThreadPoolExecutor(CLIENTS) as pool:
        outcomes = [pool.submit(count, number) for number in range(CLIENTS)]
        time.sleep(2)
        stalled = list(fleet.address)
        fleet.freeze(*stalled)
        time.sleep(4)
        fleet.freeze("gateway")
        fleet.wake(*stalled)
        over.set()
        threading.Timer(10 if CONTROL else 120, fleet.wake, ["gateway"]).start()
        while not all(outcome.done() for outcome in outcomes):
            others.pipeline([("INCR", f"rq:other{i}") for i in range(16)])
            time.sleep(1)
        errors = [error for outcome in outcomes if (error := outcome.result())]
    finding = f"{len(errors)} of {CLIENTS} clients got an error {errors[:1]}"
    expect(not errors, finding)
    return finding


check(story)
