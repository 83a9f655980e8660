#!/usr/bin/env python3
"""A backlog of jobs fills the machines. A patient connection then pops a job, deletes, or overwrites.

Such a connection's writes get a hidden token, whose record is new data.
Right: each is answered as on any other connection, since a full fleet still deletes.
Control: the connection uses no key of RQ's."""
from lib import *


def story():
    fleet = Fleet("--capacity-mb", 16)
    fleet.spot(range(1, 6))
    fleet.found(1)
    client = fleet.gateway()
    save(client, {"state": b"cooking", "mark": b"1"})
    need(client("SADD", "workers", "a", "b") == 2, "SADD failed")

    def fill():
        for _ in range(3000):
            if isinstance(reply := client("RPUSH", "jobs", *[os.urandom(1000) for _ in range(20)]), Err) and "full" in reply:
                return
        need(False, "the machines did not get full")

    def case(*words):
        fill()
        worker = Client(client.port, timeout=8, patient=True)
        worker("CLIENT", "SETNAME", "plain" if CONTROL else "patient")
        reply = worker(*words)
        expect(not isinstance(reply, Err), f"no answer in 8 s ({reply}), while another connection gets {isinstance(reply, Err) and client(*words)!r:.20}")
        return "answered"
    commands = [("BRPOP", "jobs", 1), ("LPOP", "jobs"), ("SREM", "workers", "a"), ("SET", "state", "onroute"), ("DEL", "mark")]
    return every_case({words[0]: lambda words=words: case(*words) for words in commands})


check(story)
