"""A client listens to {order}:paid. It adds {order}:placed and some other channels in one SUBSCRIBE, while one connection
publishes rising numbers to those two in turn. There is no fault.

Right: the numbers that it gets rise, since channels with one tag are in order. Wrong: a later message comes first.
CONTROL=1 starts the publisher once the SUBSCRIBE is confirmed."""
import itertools
import os
import threading
import time

import lib


def trial(port):
    listener, done = lib.Client(port), threading.Event()

    def publish():
        own = lib.Client(port)
        for n in itertools.takewhile(lambda _: not done.is_set(), itertools.count(0, 2)):
            own.pipeline([("PUBLISH", "{order}:placed", n), ("PUBLISH", "{order}:paid", n + 1)])
    publisher, channels, numbers = threading.Thread(target=publish, daemon=True), ["{order}:placed", *(f"room:{i}" for i in range(50))], []
    lib.need(listener("SUBSCRIBE", "{order}:paid")[2] == 1, "SUBSCRIBE failed")
    if not os.environ.get("CONTROL"):
        publisher.start()
        time.sleep(0.02)
    listener.socket.sendall(f"SUBSCRIBE {' '.join(channels)}\r\n".encode())
    left = None
    while left != 0:
        kind, channel, value = listener._read()
        if kind == b"message":
            numbers.append(int(value))
            left = left and left - 1
        elif channel.decode() == channels[-1]:
            left = 20
            if os.environ.get("CONTROL"):
                publisher.start()
    done.set()
    publisher.join()
    listener.file.close(), listener.socket.close()
    return next(((a, b) for a, b in itertools.pairwise(numbers) if a >= b), None)


def story():
    lib._environment["GOMAXPROCS"] = "2"
    _, client = lib.small_cluster(16)
    wrong = [pair for _ in range(150) if (pair := trial(client.port))]
    finding = f"in {len(wrong)} of 150 subscriptions a later message of the tag came before an earlier one {wrong[:3]}"
    lib.expect(not wrong, finding)
    return finding


lib.check(story)
