#!/usr/bin/env python3
"""Eight clients each write one pipeline of 5,000 SETs of 1 KB on the same 200 keys, through a gateway of --memory-mb 64. There is no fault.

Right: all are answered OK within 40 s. 54dfc73 takes about 5 s.
Control: each client has keys of its own. MB, CLIENTS and DEPTH change the sizes; READ=1 reads replies while it writes; DISTINCT=1 writes no key twice.
"""
import collections
import contextlib
from lib import *

MB, CLIENTS, DEPTH, READ = (int(os.environ.get(k, v)) for k, v in (("MB", 64), ("CLIENTS", 8), ("DEPTH", 5000), ("READ", 0)))
DISTINCT = os.environ.get("DISTINCT")


def story():
    fleet = Fleet()
    fleet.spot(range(1, 6))
    fleet.found(4)
    client = fleet.gateway(*(["--memory-mb", MB] if MB else []))
    save(client, {"warm": "x"})
    replies, began = collections.Counter(), time.monotonic()

    def load(i):
        s = socket.create_connection(("127.0.0.1", client.port))
        keys = [b"k%d-%d" % (i if CONTROL or DISTINCT else 0, j if DISTINCT else j % 200) for j in range(DEPTH)]
        data = b"".join(b"*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$1000\r\n%s\r\n" % (len(k), k, b"x" * 1000) for k in keys)

        def send():
            with contextlib.suppress(OSError):
                s.sendall(data)
        try:
            threading.Thread(target=send, daemon=True).start() if READ else send()
            for _, line in zip(keys, s.makefile("rb")):
                replies[line.decode().strip()] += 1
        except OSError as e:
            replies[repr(e)] += 1
    threads = [threading.Thread(target=load, args=(i,), daemon=True) for i in range(CLIENTS)]
    for t in threads:
        t.start()
    while (waiting := sum(t.is_alive() for t in threads)) and time.monotonic() - began < 40:
        time.sleep(2)
        say(f"{time.monotonic() - began:.0f} s: {replies.total()} replies")
    finding = f"after {time.monotonic() - began:.0f} s, {waiting} clients still wait; of {CLIENTS * DEPTH} replies: {dict(replies)}"
    expect(replies["+OK"] == CLIENTS * DEPTH, finding)
    return finding


check(story)
