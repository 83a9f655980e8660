"""Six clients each send a pipeline of an EXISTS and a MULTI, which notes a queue under one tag and pushes a job under another, as RQ's does. Only the second tag's shard stalls, for 8 s.
Each has a timeout of 3 s, and then sends its pipeline again.

Right (gateway.md, resends): the resend of a patient write that has not applied waits, and runs. So every job is queued once.
CONTROL=1 stalls for 5 s, which needs only one resend."""
from concurrent.futures import ThreadPoolExecutor

from lib import *


def story():
    fleet, client = small_cluster(4)
    keys = {}
    for i in range(40):
        keys.setdefault(frozenset(fleet.voters(f"rq:{{{i}}}")), f"rq:{{{i}}}")
        if len(keys) == 2:
            break
    need(len(keys) == 2, "all shards have the same voters")
    (well, first), (ill, second) = keys.items()
    leader = fleet.voters(first)[0]
    stalled = list(ill - well) + [name for name in ill & well if name != leader][:2]

    def enqueue(number):
        worker, queue, tries = Client(client.port, timeout=3, patient=True), f"{second}{number}", 1
        commands = [("EXISTS", first), ("MULTI",), ("SADD", f"{first}{number}", queue), ("RPUSH", queue, "job"), ("EXEC",)]
        while str(reply := worker.pipeline(commands)[-1]).startswith("LOST"):
            tries += 1
        return queue, tries, reply
    fleet.freeze(*stalled)
    with ThreadPoolExecutor(6) as pool:
        results = pool.map(enqueue, range(6))
        time.sleep(5 if CONTROL else 8)
        fleet.wake(*stalled)
    time.sleep(4)
    counts = []
    for queue, tries, reply in results:
        counts.append(client.insist("LLEN", queue))
        say(f"try {tries} got {str(reply)[:60]}, and the queue has {counts[-1]} jobs")
    expect(set(counts) == {1}, f"{counts.count(0)} of {len(counts)} jobs were never queued, and {counts.count(2)} twice")
    return "each job was queued once"


check(story)
