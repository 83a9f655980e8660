#!/usr/bin/env python3
"""Two clients of one gateway wait for a list, 0.1 s apart. One RPUSH adds two jobs. No fault.

Right: a gateway serves its waiters in the order in which they came, so the first gets the first job.
Control: all keys have one tag."""
from concurrent.futures import ThreadPoolExecutor
from lib import *

ROUNDS, OTHER = 80, "{jobs}other" if CONTROL else "other"


def story():
    _, client = small_cluster(16)
    pool, waiters = ThreadPoolExecutor(2), [Client(client.port), Client(client.port)]

    def case(*commands):
        swapped = 0
        for _ in range(ROUNDS):
            waits = [(pool.submit(waiter, *command), time.sleep(0.1))[0] for waiter, command in zip(waiters, commands)]
            need(client("RPUSH", "jobs", "early", "late") == 2, "RPUSH failed")
            swapped += "late" in str([wait.result() for wait in waits][0])
        expect(not swapped, f"in {swapped} of {ROUNDS} rounds the second waiter got the first job")
        return "in order"
    move, both, pop = ("BLMOVE", "jobs", OTHER + "s", "LEFT", "RIGHT", 5), ("BLPOP", OTHER, "jobs", 5), ("BLPOP", "jobs", 5)
    return every_case({"BLMOVE, BLPOP": lambda: case(move, pop), "two BLMOVEs": lambda: case(move, move), "two BLPOPs of two lists": lambda: case(both, both)})


check(story)
