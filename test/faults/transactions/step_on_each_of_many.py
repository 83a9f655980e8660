#!/usr/bin/env python3
"""A script takes one small step on each of its keys, which have different tags: a pop from each of 40 queues, a post onto each of 200
timelines. It reads a few hundred KB of rows, far under the limit of 12 MiB. One client, no fault. HOLD gives the gateway a --hold.

Right: it is served in one of three tries.
Control: the same commands go in a MULTI.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

EACH = "for _, k in ipairs(KEYS) do for _, c in ipairs(cjson.decode(ARGV[1])) do redis.call(c[1], k, unpack(c, 2)) end end return #KEYS"


def story():
    fleet, client = small_cluster(8, nodes=5, memory_mb=1024)
    if hold := os.environ.get("HOLD"):
        client = fleet.gateway("--hold", hold)
    client = Client(client.port, 90)

    def case(name, count, size, *steps):
        def play():
            keys = [f"{name}:{i}" for i in range(count)]
            members = [f"{i:036}" for i in range(size)]
            fill = ("RPUSH", members) if steps[0][0][0] == "l" else ("ZADD", [w for pair in enumerate(members) for w in pair])
            for key in keys:
                need(client.insist(fill[0], key, *fill[1]) == size, "filling failed")
            tries = []
            for _ in range(1 if hold else 3):
                began = time.monotonic()
                if CONTROL:
                    reply = client.pipeline([("MULTI",), *((s[0], key, *s[1:]) for key in keys for s in steps), ("EXEC",)])[-1]
                else:
                    reply = client("EVAL", EACH, count, *keys, json.dumps(steps))
                tries.append(round(time.monotonic() - began, 2))
                if not isinstance(reply, Err):
                    return f"served, seconds {tries}"
            raise Wrong(f"seconds {tries}: {reply}")
        return name, play
    return every_case(dict([
        case("pop", 40, 5000, ("zpopmin",)),
        case("post", 200, 800, ("zadd", "9999", "new"), ("zremrangebyrank", "0", "0")),
        case("feed", 200, 1000, ("lpush", "new"), ("ltrim", "0", "999")),
    ]))


check(story)
