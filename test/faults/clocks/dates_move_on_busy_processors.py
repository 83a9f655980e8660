"""Nodes stand still for up to 150 ms at a time while they found a cluster and join it, as on a busy machine. No clock is touched.

Every shard then gets a key with a date. PTTL may never be more than the time to that date, and PEXPIRETIME must give the date back.
The control lets the nodes run.
"""
import random
import signal
import threading
import time

from lib import CONTROL, Fleet, check, expect, need

ROUNDS, ROUNDING_MS = 5, 2


def stall_at_random(fleet, name, done):
    while not done.is_set():
        fleet.send(signal.SIGSTOP, name)
        time.sleep(random.uniform(0, 0.15))
        fleet.send(signal.SIGCONT, name)
        time.sleep(0.003)


def start_with_stalls(fleet):
    done, threads = threading.Event(), []
    try:
        for number in range(1, 9):
            (name,) = fleet.spot([number])
            if not CONTROL:
                threads.append(threading.Thread(target=stall_at_random, args=(fleet, name, done), daemon=True))
                threads[-1].start()
        fleet.found(8)
    finally:
        done.set()
        for thread in threads:
            thread.join()


def check_dates(client):
    date = int(time.time() * 1000) + 3_600_000
    keys = [f"key{i}" for i in range(60)]
    for key in keys:
        need((reply := client.insist("SET", key, "x", "PXAT", date)) == "OK", f"SET gave {reply}")
    for _ in range(6):
        for key in keys:
            left = date - int(time.time() * 1000)
            told = client.insist("PTTL", key)
            expect(told <= left + ROUNDING_MS, f"PTTL of {key} is {told - left} ms over the time to its date")
            told = client.insist("PEXPIRETIME", key)
            expect(told == date, f"PEXPIRETIME of {key} is off by {told - date} ms")
        time.sleep(0.5)


def story():
    for _ in range(ROUNDS):
        with Fleet() as fleet:
            start_with_stalls(fleet)
            check_dates(fleet.gateway())
    return f"no date moved in {ROUNDS} clusters"


check(story)
