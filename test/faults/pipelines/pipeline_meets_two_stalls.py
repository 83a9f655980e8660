#!/usr/bin/env python3
"""A client pipelines two INCRs. The first one's shard stalls for 1.2 s, and the second one's for 3.2 s.

Like go-redis at its defaults, the client sends the pipeline again if it lacks a reply after 3 s. This is tried three times.

Right: the gateway answers both within 3 s, so the first key is counted once.
Control: only the second shard stalls.
"""
import itertools

from lib import *


def story():
    fleet, client = small_cluster(16, nodes=10, memory_mb=128)
    need(within(30, lambda: format_of(client) >= 4), "the cluster did not reach the newest format")
    keys = fleet.key_of_each_shard(16)
    for _ in range(3):
        need(within(30, fleet.healthy), "the cluster is not healthy")
        voters = {key: set(fleet.voters(key)) for key in keys}
        need(pair := next(((a, b) for a, b in itertools.combinations(keys, 2) if len(voters[a] & voters[b]) < 3), None),
             "every two shards share a majority")
        first, second = pair
        save(client, {first: 0, second: 0})
        stalls = {1.2: [] if CONTROL else list(voters[first] - voters[second])[:3], 3.2: list(voters[second] - voters[first])[:3]}
        own, pipeline = Client(client.port), [("INCR", first), ("INCR", second)]
        own("PING")
        fleet.freeze(*stalls[1.2], *stalls[3.2])
        timers = [threading.Timer(seconds, fleet.wake, names) for seconds, names in stalls.items()]
        timers.append(threading.Timer(3, own.socket.shutdown, [socket.SHUT_RDWR]))  # go-redis has one deadline for all the replies
        for timer in timers:
            timer.start()
        say(replies := own.pipeline(pipeline))
        if str(replies[-1]).startswith("LOST"):
            say("again:", own.pipeline(pipeline))
        for timer in timers:
            timer.join()
        expect(client.insist("GET", first) != b"2", "the pipeline had not been answered after 3 s, so it was sent again, and its first INCR counted twice")
    return "the first key was never counted twice"


check(story)
