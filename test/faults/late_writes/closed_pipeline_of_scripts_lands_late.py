#!/usr/bin/env python3
"""A client streams a long pipeline of scripts that set an undeclared key to "old", reads the replies, and closes midway.
It then sets that key to "new" on another connection of the same gateway. No fault.

Right: the key stays "new".
Control: the scripts declare the key."""
import select
import lib
from lib import *


def story():
    lib._environment["GOMAXPROCS"] = "2"
    _, client = small_cluster(16)
    confirmed = []
    for key in (f"cart:{i}" for i in range(25)):
        words = [b"EVAL", b"return redis.call('SET', ARGV[1], 'old')", b"2", b"orders", key.encode() if CONTROL else b"other", key.encode(), b"x" * 2000]
        commands = (b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)) * 100
        with socket.create_connection(("127.0.0.1", client.port)) as first:
            first.setblocking(False)
            unsent, end = b"", time.monotonic() + 0.5
            while time.monotonic() < end:
                readable, writable, _ = select.select([first], [first], [], 0.005)
                if readable:
                    first.recv(1 << 20)
                if writable:
                    unsent = (unsent or commands)[first.send(unsent or commands):]
        time.sleep(0.002)
        client("PING")
        if client("SET", key, "new") == "OK":
            confirmed.append(key)
        time.sleep(0.3)
    time.sleep(1)
    need(len(confirmed) > 15, "the later writes failed")
    undone = [key for key in confirmed if client.insist("GET", key) == b"old"]
    finding = f"{len(undone)} of {len(confirmed)} confirmed writes were overwritten by a connection that had closed before they were sent {undone[:3]}"
    expect(not undone, finding)
    return finding


check(story)
