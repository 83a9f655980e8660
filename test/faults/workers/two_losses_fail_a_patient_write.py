#!/usr/bin/env python3
"""200 clients increment patient keys. Two of six nodes fall silent 10 to 30 ms apart, for 1.5 s, as when a pool goes. Every shard keeps its majority. This repeats for up to three minutes.

Right (P195, P196): a patient write gets no error. docs/gateway.md lists the only cases in which it gets UNKNOWN.
Control: the two fall silent a second apart."""
import lib
from lib import *


def story():
    lib._environment["GOMAXPROCS"] = "2"
    fleet, client = small_cluster(96)
    errors, rounds, end = [], 0, time.monotonic() + 170

    def work(own):
        while True:
            if isinstance(reply := own("INCR", f"rq:{random.randrange(10**4)}"), Err):
                errors.append(reply)
            time.sleep(0.01)
    for _ in range(200):
        threading.Thread(target=work, args=[Client(client.port, timeout=100, patient=True)], daemon=True).start()
    while not errors and time.monotonic() < end:
        need(within(30, fleet.healthy), "the cluster did not heal")
        time.sleep(1)
        pair, rounds = random.sample(fleet.awake(), 2), rounds + 1
        fleet.send(signal.SIGSTOP, pair[0])
        time.sleep(1 if CONTROL else random.uniform(0.01, 0.03))
        fleet.send(signal.SIGSTOP, pair[1])
        time.sleep(1.5)
        fleet.send(signal.SIGCONT, *pair)
    expect(not errors, f"in round {rounds}, {len(errors)} patient writes got: {''.join(errors[:1])}")
    return f"no patient write failed in {rounds} rounds"


check(story)
