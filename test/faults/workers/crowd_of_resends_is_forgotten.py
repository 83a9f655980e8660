#!/usr/bin/env python3
"""40 clients each send a pipeline of 200 patient INCRs, on keys of their own, into a stall. Each closes at its timeout of 3 s, and 0.2 s later sends it again to the same gateway.

Right (docs/gateway.md, Resends): each resend comes within 12 s of its close, so it gets UNKNOWN, and no key is counted twice.
Control: there are 15 clients."""
from lib import *

CLIENTS = 15 if CONTROL else 40


def story():
    fleet, client = small_cluster(4, nodes=5)
    keys = [[f"rq:{{c{c}}}:{i}" for i in range(200)] for c in range(CLIENTS)]
    save(client, {f"{{c{c}}}": 1 for c in range(CLIENTS)})
    leaders = [fleet.voters(key)[0] for key in fleet.key_of_each_shard(4)]
    stalled, firsts = sorted(fleet.awake(), key=leaders.count)[:3], []

    def send(own):
        pipeline = [("INCR", key) for key in own]
        need(Client(client.port, timeout=3, patient=True).pipeline(pipeline)[0].startswith("LOST"), "the pipeline was answered")
        time.sleep(0.2)
        firsts.append(Client(client.port, timeout=60, patient=True).pipeline(pipeline)[0])
    fleet.freeze(*stalled)
    threads = [threading.Thread(target=send, args=[own]) for own in keys]
    for thread in threads:
        thread.start()
    time.sleep(4.5)
    fleet.wake(*stalled)
    for thread in threads:
        thread.join()
    need(len(firsts) == CLIENTS, "not every client sent again")
    counts = [count for own in keys for count in client.insist("MGET", *own)]
    need(any(counts), "no write of the stall has applied")
    ran = sum(not isinstance(reply, Err) for reply in firsts)
    finding = f"{ran} of {CLIENTS} resends ran, and {counts.count(b'2')} keys were counted twice"
    expect(b"2" not in counts, finding)
    return finding


check(story)
