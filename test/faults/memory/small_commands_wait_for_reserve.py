#!/usr/bin/env python3
"""Clients each stream 8 MB of INCRs on the same 200 counters, and read the replies meanwhile, as `valkey-cli --pipe` does.
The gateway has its default settings. There is no fault. It is watched for 36 s.

Right: no command is refused, and every client has had replies.
Control: each client has counters of its own. MB and CLIENTS change the sizes.
"""
import collections
import contextlib
from lib import *

MB, CLIENTS, BYTES = (int(os.environ.get(k, v)) for k, v in (("MB", 0), ("CLIENTS", 40), ("BYTES", 8_000_000)))


def story():
    fleet, _ = small_cluster(4, nodes=5)
    client = fleet.gateway(*(["--memory-mb", MB] if MB else []))
    save(client, {"warm": "x"})
    replies, first, began = collections.Counter(), {}, time.monotonic()

    def load(i):
        keys = [b"c%d-%d" % (i if CONTROL else 0, j) for j in range(200)]
        data = b"".join(b"*2\r\n$4\r\nINCR\r\n$%d\r\n%s\r\n" % (len(k), k) for k in keys)
        data *= BYTES // len(data)
        s = socket.create_connection(("127.0.0.1", client.port))

        def send():
            with contextlib.suppress(OSError):
                s.sendall(data)
        threading.Thread(target=send, daemon=True).start()
        with contextlib.suppress(OSError):
            for line in s.makefile("rb"):
                first.setdefault(i, time.monotonic() - began)
                replies["served" if line[:1] == b":" else line.decode().strip()] += 1
    for i in range(CLIENTS):
        threading.Thread(target=load, args=(i,), daemon=True).start()
    time.sleep(36)
    waits, seen = sorted(round(t) for t in list(first.values())), dict(replies)
    finding = f"{CLIENTS - len(waits)} of {CLIENTS} clients have had no reply; the others' first came after {waits} s; replies: {seen}"
    expect(len(waits) == CLIENTS and list(seen) == ["served"], finding)
    return finding


check(story)
