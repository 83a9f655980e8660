#!/usr/bin/env python3
"""A Valkey stands still for 8 s. A worker sends it a script that takes a job, as BullMQ's does, gives up, and closes its connection.

Right: the script takes the job when Valkey wakes, as it may when a gateway wakes. Control: the worker sends nothing, and the job stays."""
from lib import *
from valkeys import Valkey

TAKE = "return redis.call('lmove', KEYS[1], KEYS[2], 'left', 'right')"


def story():
    valkey = Valkey()
    valkey("RPUSH", "wait", "job")
    worker = Client(valkey.port, timeout=1)
    worker("PING")
    connection = worker.socket
    valkey.freeze()
    if not CONTROL:
        need(worker("EVAL", TAKE, 2, "wait", "active").startswith("LOST"), "the worker did not give up")
    connection.shutdown(socket.SHUT_RDWR)
    time.sleep(8)
    valkey.wake()
    taken = within(3, lambda: valkey("LLEN", "active"))
    finding = f"{taken} jobs were taken 8 s after the worker's connection had closed"
    expect(taken == (0 if CONTROL else 1), finding)
    return finding


check(story)
