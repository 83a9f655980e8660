#!/usr/bin/env python3
"""Many callers share one connection. Every 20 ms its writer sends the commands that have gathered (a SET of a small key, and a SET
of 20 KB), through a buffer of 8 KiB, so in several pieces, 0.2 ms apart. All nodes are paused for 4 s, once. Replies are read as they come.

Right: from 3 s after the nodes woke, no write fails.
Control: there is no pause.
"""
import sys
sys.dont_write_bytecode = True
from lib import *
PERIOD, SIZE, PIECE, GAP = (float(os.environ.get(k, v)) for k, v in (("PERIOD", .02), ("SIZE", 20000), ("PIECE", 8192), ("GAP", .0002)))

def encode(*words):
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)

def story():
    fleet, client = small_cluster(4, nodes=5)
    shared, sent, got, done = Client(client.port, 30), [], [], threading.Event()
    shared("PING")
    data = encode(b"SET", b"small", b"1") + encode(b"SET", b"page", b"x" * int(SIZE))
    def write():
        while not done.wait(PERIOD):
            sent.extend([time.monotonic()] * 2)
            for i in range(0, len(data), int(PIECE)):
                shared.socket.sendall(data[i:i + int(PIECE)])
                if GAP:
                    time.sleep(GAP)
    def read():
        try:
            while True:
                got.append(shared._read())
        except OSError:
            if not done.is_set():
                raise
    for f in write, read:
        threading.Thread(target=f, daemon=True).start()
    time.sleep(1)
    nodes = [] if CONTROL else fleet.awake()
    fleet.freeze(*nodes); time.sleep(4); fleet.wake(*nodes)
    woke = time.monotonic()
    time.sleep(15)
    done.set()
    other = client("SET", "small", "2")
    late = [(t - woke, r) for t, r in zip(sent, got) if t > woke + 3]
    bad = [x for x in late if isinstance(x[1], Err)]
    need(late, "no replies")
    expect(not bad, f"{len(bad)} of {len(late)} writes sent over 3 s after the pause failed, the last {bad and bad[-1]}; another connection gets {other}")
    return f"none of {len(late)} late writes failed"
check(story)
