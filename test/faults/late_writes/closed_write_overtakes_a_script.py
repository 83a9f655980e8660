"""A client sends MULTI, SET key old, INCR orders, EXEC, and closes without the reply. Then it sets the key to "new" on another
connection of the same gateway, by a script that does not declare it in KEYS. Other clients keep `orders` busy. There is no fault.

Right: the key stays "new". Wrong: the closed connection's write lands afterwards, and overwrites the confirmed one.
CONTROL=1 declares the key."""
import os
import socket
import threading
import time

import lib


def story():
    lib._environment["GOMAXPROCS"] = "2"
    _, client = lib.small_cluster(16)
    done = threading.Event()

    def others():
        own = lib.Client(client.port)
        while not done.is_set():
            own("MSET", "orders", 0, *[word for i in range(3000) for word in (f"stock:{i}", i)])
    for _ in range(2):
        threading.Thread(target=others, daemon=True).start()
    later = ("return redis.call('SET', KEYS[1], 'new')", 1) if os.environ.get("CONTROL") else ("return redis.call('SET', ARGV[1], 'new')", 0)
    confirmed = []
    for key in (f"cart:{i}" for i in range(200)):
        with socket.create_connection(("127.0.0.1", client.port)) as first:
            first.sendall(f"MULTI\r\nSET {key} old\r\nINCR orders\r\nEXEC\r\n".encode())
            first.recv(100)  # OK and QUEUED
        time.sleep(0.002)
        client("PING")  # the close has reached the gateway
        if client("EVAL", *later, key) == "OK":
            confirmed.append(key)
        time.sleep(0.03)
    done.set()
    time.sleep(1)
    lib.need(len(confirmed) > 100, "the scripts failed")
    undone = [key for key in confirmed if client.insist("GET", key) == b"old"]
    finding = f"{len(undone)} of {len(confirmed)} confirmed writes were overwritten by a connection that had closed before they were sent {undone[:3]}"
    lib.expect(not undone, finding)
    return finding


lib.check(story)
