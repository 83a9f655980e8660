"""A client listens to {order}:placed and {order}:paid, both confirmed. It changes rooms: UNSUBSCRIBE {order}:paid and SUBSCRIBE room:N, sent together.
Meanwhile one connection publishes rising numbers to the room and to those two in turn. There is no fault.

Right: the numbers that it gets on the tag rise. Wrong: a later message comes first.
CONTROL=1 awaits the first confirmation before it sends the SUBSCRIBE."""
import itertools
import threading
import time

import lib


def trial(port, room):
    listener, done = lib.Client(port), threading.Event()

    def publish():
        own = lib.Client(port)
        for n in itertools.takewhile(lambda _: not done.is_set(), itertools.count(0, 2)):
            own.pipeline([("PUBLISH", room, n), ("PUBLISH", "{order}:placed", n), ("PUBLISH", "{order}:paid", n + 1)])
    for channel in "{order}:placed", "{order}:paid":
        lib.need(listener("SUBSCRIBE", channel)[0] == b"subscribe", "SUBSCRIBE failed")
    publisher, numbers, left, join = threading.Thread(target=publish, daemon=True), [], None, f"SUBSCRIBE {room}\r\n".encode()
    publisher.start()
    time.sleep(0.02)
    listener.socket.sendall(b"UNSUBSCRIBE {order}:paid\r\n" + (b"" if lib.CONTROL else join))
    while left != 0:
        kind, channel, value = listener._read()
        if kind == b"message" and channel.startswith(b"{order}"):
            numbers.append(int(value))
            left = left and left - 1
        elif kind == b"unsubscribe" and lib.CONTROL:
            listener.socket.sendall(join)
        elif kind == b"subscribe":
            left = 4
    done.set()
    publisher.join()
    listener.file.close(), listener.socket.close()
    return next(((a, b) for a, b in itertools.pairwise(numbers) if a >= b), None)


def story():
    lib._environment["GOMAXPROCS"] = "2"
    _, client = lib.small_cluster(16)
    wrong = [pair for i in range(400) if (pair := trial(client.port, f"room:{i}"))]
    finding = f"in {len(wrong)} of 400 changes a later message of the tag came before an earlier one {wrong[:3]}"
    lib.expect(not wrong, finding)
    return finding


lib.check(story)
