#!/usr/bin/env python3
"""Two clients of one gateway wait for a list, 100 ms apart: first BLPOP, then BLMPOP with COUNT 10. One RPUSH then adds three jobs.

Right: the first gets the first job, and the second the other two, as in Valkey.
Control: the first job is pushed alone, and the others 100 ms later.
"""
from concurrent.futures import ThreadPoolExecutor
from lib import *

ROUNDS = 20


def story():
    _, client = small_cluster(2)
    first, second, pool, passed_over = Client(client.port), Client(client.port), ThreadPoolExecutor(2), 0

    def blocked(n):
        need(within(5, lambda: b"blocked_clients:%d\r" % n in client("INFO"), pause=0.01), "a client did not block")
        time.sleep(0.1)
    for i in range(ROUNDS):
        key = f"jobs{i}"
        one = pool.submit(first, "BLPOP", key, 2)
        blocked(1)
        many = pool.submit(second, "BLMPOP", 2, 1, key, "LEFT", "COUNT", 10)
        blocked(2)
        for jobs in ("a", "bc") if CONTROL else ("abc",):
            client("RPUSH", key, *jobs)
            time.sleep(0.1)
        passed_over += (one.result(), many.result()) == (None, [key.encode(), [b"a", b"b", b"c"]])
    expect(not passed_over, f"in {passed_over} of {ROUNDS} rounds the later waiter took all three jobs, and the first timed out with nil")
    return "the first waiter was never passed over"


check(story)
