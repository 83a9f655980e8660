#!/usr/bin/env python3
"""Two clients of one gateway wait for a list. The first is a patient connection, in BLMOVE to a list of another shard. The second is in BLPOP for 25 s.
That other shard loses its majority, while the list's own serves. Three jobs are pushed.

Right: the second client gets one within seconds.
Control: the first connection uses no key of RQ's."""
import itertools
from concurrent.futures import ThreadPoolExecutor
from lib import *


def story():
    fleet, client = small_cluster(16, nodes=9)
    own = set(fleet.voters("jobs"))
    choices = ((key, three) for key in (f"working{i}" for i in range(40)) for three in itertools.combinations(fleet.voters(key), 3) if len(own & set(three)) < 2)
    need(choice := next(choices, None), "all shards have nearly the same voters")
    pool, worker = ThreadPoolExecutor(2), Client(client.port, timeout=60, patient=True)
    worker("CLIENT", "SETNAME", "plain" if CONTROL else "patient")
    pool.submit(worker, "BLMOVE", "jobs", choice[0], "LEFT", "RIGHT", 0)
    time.sleep(0.5)
    second = pool.submit(Client(client.port, timeout=60), "BLPOP", "jobs", 25)
    time.sleep(3)
    fleet.freeze(*choice[1])
    time.sleep(3)
    for job in range(3):
        need(not isinstance(client.insist("RPUSH", "jobs", job), Err), "RPUSH failed")
        time.sleep(0.5)
    expect(second.result(), f"BLPOP timed out with nil, while {client('LLEN', 'jobs')} jobs had lain in its list for about 18 s")
    return f"BLPOP gave {second.result()}"


check(story)
