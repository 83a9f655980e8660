#!/usr/bin/env python3
"""Many connections run a script that reads a cart of 20 KB and counts in another shard. All their images together take 4 MB of the 32 that the gateway has for them.

For one second, two dozen others do the same with values of 3 MB, which fills the gateway's room for images. There is no fault.
Right: some seconds after those have ended, the small scripts are served as before. The control leaves the large ones out.
"""
from lib import *

SCRIPT = "return redis.call('INCRBY', KEYS[2], #redis.call('GET', KEYS[1]))"
CLIENTS, MEMORY, LARGE = int(os.environ.get("CLIENTS", 200)), int(os.environ.get("MEMORY", 256)), int(os.environ.get("LARGE", 24))


def story():
    fleet, _ = small_cluster(16)
    client = fleet.gateway("--memory-mb", MEMORY)
    need(within(20, lambda: client("MSET", "a", 1, "b", 2) == "OK"), "the cluster has no commands across tags")
    tags = fleet.key_of_each_shard(16)
    key = lambda name, i, apart=0: f"{{{tags[(i + apart) % 16]}}}{name}{i}"
    save(client, {key("cart", i): b"x" * 20_000 for i in range(CLIENTS)} | {key("large", i): b"x" * 3_000_000 for i in range(LARGE)})
    with Load(client.port, [("EVAL", SCRIPT, 2, key("cart", i), key("count", i, 1)) for i in range(CLIENTS)], pause=float(os.environ.get("PAUSE", 0))) as load:
        began = time.monotonic()
        time.sleep(7)
        with Load(client.port, [] if CONTROL else [("EVAL", SCRIPT, 2, key("large", i), key("sum", i, 1)) for i in range(LARGE)]):
            time.sleep(1)
        ended = time.monotonic()
        time.sleep(15)

    def window(start):
        replies = [reply for at, _, reply in load.calls if start <= at < start + 5]
        errors = [r for r in replies if isinstance(r, Err)]
        return (len(replies) - len(errors)) // 5, len(errors), errors[:1]
    before, after = window(began + 1), window(ended + 9)
    need(not before[1], f"calls failed beforehand: {before}")
    finding = f"{before[0]} a second were served before; from 9 to 14 s afterwards {after[0]} a second, and {after[1]} failed {after[2]}"
    expect(not after[1] and after[0] > before[0] / 2, finding)
    return finding


check(story)
