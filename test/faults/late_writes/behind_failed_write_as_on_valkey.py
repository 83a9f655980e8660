#!/usr/bin/env python3
"""A client sends a SET that is refused, reads nothing, and later sends a DEL on the same tag. The gateway's shard is away for the SET, and Valkey is out of memory.

Right: the DEL does the same on both. Control: nothing is refused."""
from lib import *
from valkeys import Valkey


def outcome(client, harm, mend):
    need(client.insist("SET", "{cart}old", "tea") == "OK", "SET failed")
    if not CONTROL:
        harm()
    client.socket.sendall(b"SET {cart}new tea\r\n")
    client.socket.recv(1, socket.MSG_PEEK)
    mend()
    need(Client(client.port).insist("SET", "{cart}other", 1) == "OK", "it does not serve again")
    time.sleep(0.5)
    client.socket.sendall(b"DEL {cart}old\r\n")
    need(isinstance(client._read(), Err) != bool(CONTROL), "the SET was not refused")
    return client._read()


def story():
    fleet, client = small_cluster(1, nodes=5)
    valkey, away = Valkey(), fleet.awake()[:3]
    limit = lambda n: lambda: Client(valkey.port)("CONFIG", "SET", "maxmemory", n)
    ours, theirs = outcome(client, lambda: fleet.freeze(*away), lambda: fleet.wake(*away)), outcome(valkey, limit(1), limit(0))
    finding = f"the DEL got {ours} from a gateway, and {theirs} from Valkey"
    expect(ours == theirs, finding)
    return finding


check(story)
