#!/usr/bin/env python3
"""Clients wait for a list on one gateway. No fault.

newcomer: one has waited for 0.1 s. A job is pushed and confirmed. Only then does a second client send BLPOP.
four: four begin to wait 50 ms apart, and one RPUSH adds four jobs.
Right: a gateway serves its waiters in the order in which they came. So the first gets the one job, and the nth gets the nth.
Control: a Valkey (`valkey-server` on PATH) serves them."""
from concurrent.futures import ThreadPoolExecutor
import lib
from lib import *

ROUNDS = 20


def story():
    if CONTROL:
        client = Client(free_port())
        server = subprocess.Popen(["valkey-server", "--bind", "127.0.0.1", "--port", str(client.port), "--save", ""], stdout=subprocess.DEVNULL)
        server.ends_by = signal.SIGKILL
        lib._processes.append(server)
        client.insist("PING")
    else:
        _, client = small_cluster(16)
    pool, waiters = ThreadPoolExecutor(4), [Client(client.port) for _ in range(4)]
    for waiter in waiters:
        waiter("PING")

    def newcomer(*wait):
        taken = 0
        for _ in range(ROUNDS):
            first = pool.submit(waiters[0], *wait)
            time.sleep(0.1)
            need(client("RPUSH", "jobs", "job") == 1, "RPUSH failed")
            later = waiters[1]("BLPOP", "jobs", 0.1)
            taken += first.result() is None and later == [b"jobs", b"job"]
        expect(not taken, f"in {taken} of {ROUNDS} rounds the newcomer took the job, and the waiter timed out")
        return "the waiter got each job"

    def four():
        swapped = []
        for _ in range(ROUNDS):
            waits = [(pool.submit(waiter, "BLPOP", "four", 5), time.sleep(0.05))[0] for waiter in waiters]
            need(client("RPUSH", "four", 0, 1, 2, 3) == 4, "RPUSH failed")
            if (jobs := [int(wait.result()[1]) for wait in waits]) != [0, 1, 2, 3]:
                swapped.append(jobs)
        expect(not swapped, f"in {len(swapped)} of {ROUNDS} rounds they were served in another order, such as {swapped[:1]}")
        return "in order"
    return every_case({
        "newcomer behind BLMOVE": lambda: newcomer("BLMOVE", "jobs", "working", "LEFT", "RIGHT", 0.7),
        "newcomer behind BLPOP of two lists": lambda: newcomer("BLPOP", "urgent", "jobs", 0.7),
        "newcomer behind BLPOP": lambda: newcomer("BLPOP", "jobs", 0.7),
        "four": four,
    })


check(story)
