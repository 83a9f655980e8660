#!/usr/bin/env python3
"""A client behind a proxy sends two writes while the nodes stall for a second. It gives up, closes, and writes the second key again.

The proxy passes data at once, and a close only after 5 s. Everything goes through one gateway. This is tried on five keys.

Right: a key for which "new" was confirmed reads as "new".
Control: the proxy passes the close at once.
"""
from lib import *


def proxy(port):
    """Relays one connection's requests, and returns its own port."""
    listener = socket.create_server(("127.0.0.1", 0))

    def relay():
        with listener, listener.accept()[0] as near, socket.create_connection(("127.0.0.1", port)) as far:
            while data := near.recv(1 << 16):
                far.sendall(data)
            time.sleep(0 if CONTROL else 5)
    threading.Thread(target=relay, daemon=True).start()
    return listener.getsockname()[1]


def story():
    fleet, client = small_cluster(1, nodes=5)
    need(within(30, lambda: format_of(client) >= 4), "the cluster did not reach the newest format")
    nodes, confirmed = fleet.awake(), []
    for key in (f"cart{i}" for i in range(5)):
        save(client, {key: b"first"})
        fleet.freeze(*nodes)
        with socket.create_connection(("127.0.0.1", proxy(client.port))) as first:
            for command in f"SET other{key} x\r\n", f"SET {key} old\r\n":
                first.sendall(command.encode())
                time.sleep(0.15)
        time.sleep(0.15)
        waking = threading.Timer(0.3, fleet.send, [signal.SIGCONT, *nodes])
        waking.start()
        if client("SET", key, "new") == "OK":
            confirmed.append(key)
        waking.join()
        time.sleep(3)
    need(confirmed, "no second write was confirmed")
    old = [key for key in confirmed if client.insist("GET", key) == b"old"]
    expect(not old, f"{len(old)} of {len(confirmed)} keys that were confirmed as new read as old")
    return f"all {len(confirmed)} keys read as new"


check(story)
