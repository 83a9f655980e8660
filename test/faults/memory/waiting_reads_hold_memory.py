#!/usr/bin/env python3
"""One shard of eight is away, and 300 clients each wait for it with an MGET of 2,000 keys. The gateway has 256 MiB.

Right: once those reads have waited for 6 s, another shard takes writes of 100 kB.
Control: the clients are impatient, so their reads fail.
"""
from lib import *


def story():
    fleet, _ = small_cluster(8, nodes=10)
    client, keys = fleet.gateway("--memory-mb", 256), fleet.key_of_each_shard(8)
    voters = {key: set(fleet.voters(key)) for key in keys}
    well, lost = max(((a, b) for a in keys for b in keys), key=lambda pair: len(voters[pair[1]] - voters[pair[0]]))
    fleet.freeze(*sorted(voters[lost], key=lambda name: name in voters[well])[:3])
    save(client, {well: bytes(100_000)})

    words = [b"MGET", *(b"{%s}%060d" % (lost.encode(), i) for i in range(2000))]
    read = b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)
    waiting = [socket.create_connection(("127.0.0.1", client.port), 10) for _ in range(300)]
    for connection in waiting:
        connection.sendall(b"CLIENT SETNAME impatient\r\n" * CONTROL + read)
    time.sleep(6)
    with Load(client.port, [("SET", well, bytes(100_000))], pause=0.1) as load:
        time.sleep(10)
    expect(not load.errors(), f"{len(load.errors())} of {len(load.calls)} writes to a shard that is well were refused ({''.join(load.errors()[:1])})")
    return f"all {len(load.calls)} writes were taken"


check(story)
