#!/usr/bin/env python3
"""A client closes its connection at a random moment within 50 ms of beginning a pipeline of SETs, and at once writes the same keys on another.

There is no fault, but SPIN (6) processes compete for the processors. The pipelines have 1.5 MB and 22 MB, the latter also unordered.
Replies are read as they come. Each case has TRIES (100).

Right: every key that was acknowledged as new reads as new.
"""
import select
import sys

sys.dont_write_bytecode = True
import lib
from lib import *

KEYS = 200


def story():
    fleet, fresh = small_cluster(8, nodes=5)
    for _ in range(int(os.environ.get("SPIN", 6))):
        spinner = subprocess.Popen([sys.executable, "-c", "while True: pass"])
        spinner.ends_by = signal.SIGKILL
        lib._processes.append(spinner)
    keys = [b"k%d" % i for i in range(KEYS)]
    once = b"".join(b"*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$500\r\n%s\r\n" % (len(k), k, b"o" * 500) for k in keys)

    def overwritten(pipeline, name):
        with socket.create_connection(("127.0.0.1", fresh.port), 10) as old:
            old.sendall(b"CLIENT SETNAME %s\r\n" % name)
            old.recv(5)
            old.setblocking(False)
            end = time.monotonic() + random.random() * 0.05
            while (left := end - time.monotonic()) > 0:
                readable, writable, _ = select.select([old], [old] if pipeline else [], [], left)
                if readable:
                    old.recv(1 << 20)
                if writable:
                    pipeline = pipeline[old.send(pipeline):]
        replies = fresh.pipeline([("SET", k, "new") for k in keys])
        need(within(20, lambda: b"connected_clients:1\r" in fresh("INFO", "clients")), "the old connection stays")
        values = fresh.pipeline([("GET", k) for k in keys])
        return any(r == "OK" and isinstance(v, bytes) and v != b"new" for r, v in zip(replies, values))

    def case(commands, name):
        tries, pipeline = int(os.environ.get("TRIES", 100)), memoryview(once * (commands // KEYS))
        bad = sum(overwritten(pipeline, name) for _ in range(tries))
        expect(not bad, f"an old write came last in {bad} of {tries} tries")
        return f"0 of {tries}"

    return every_case({"1.5 MB": lambda: case(3000, b"a"), "22 MB": lambda: case(40_000, b"a"), "22 MB unordered": lambda: case(40_000, b"unordered")})


check(story)
