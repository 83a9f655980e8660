#!/usr/bin/env python3
"""Three of nine nodes stall, so some shards wait and others serve. A client pipelines three INCRs: one on a shard that serves, and two on shards that wait.

Like go-redis at its defaults, it sends the pipeline again, up to three times, if it lacks a reply after 3 s.
Right: the gateway answers all within its hold of 2.5 s, so the first key is counted once. The control opts out of the order.
"""
from lib import *


def story():
    fleet, client = small_cluster(32, nodes=9)
    time.sleep(6)  # for the newest format
    voters = {key: set(fleet.voters(key)) for key in fleet.key_of_each_shard(32)}
    names = fleet.awake()
    for _ in range(1000):
        stalled = set(random.sample(names, 3))
        waiting, serving = [k for k in voters if stalled <= voters[k]], [k for k in voters if len(stalled & voters[k]) < 2]
        if len(waiting) >= 2 and serving:
            break
    need(len(waiting) >= 2 and serving, "no three nodes are a majority of two shards")
    fleet.freeze(*stalled)
    time.sleep(2)
    need(client.insist("SET", serving[0], 0) == "OK", "the other shard does not serve")
    own, took = Client(client.port), []
    for _ in range(4):
        if CONTROL:
            own("CLIENT", "SETNAME", "unordered")
        own.timeout = 3
        own("PING")
        timer = threading.Timer(3, own.socket.shutdown, [socket.SHUT_RDWR])  # go-redis has one deadline for all the replies
        timer.start()
        began = time.monotonic()
        replies = own.pipeline([("INCR", key) for key in (serving[0], *waiting[:2])])
        timer.cancel()
        took.append(round(time.monotonic() - began, 1))
        say(took[-1], "s:", replies)
        if took[-1] < 3:
            break
        own = Client(client.port)
    count = int(client.insist("GET", serving[0]))
    expect(count == 1, f"the pipeline had not been answered after 3 s, so it was sent {len(took)} times, and the INCR on a serving shard counted {count} times")
    return f"the pipeline was answered in {took[0]} s, and counted once"


check(story)
