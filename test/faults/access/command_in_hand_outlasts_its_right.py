#!/usr/bin/env python3
"""In an outage a worker's command waits in its session, not yet in its pipeline, when its user loses the right to its key. The outage ends 8 s later.

It waits behind another client's SSUBSCRIBE on its tag, or it is a BRPOP behind a write that stays allowed.
Right: it never runs. In the control nothing is ahead of it."""
from lib import *


def story():
    fleet, _ = small_cluster(4)

    def give(keys):
        with open(fleet.path("next"), "w") as file:
            file.write(f"user default on nopass ~* &* +@all\nuser jobs on >the-workers-password ~rq:* {keys} +@all\n")
        os.rename(fleet.path("next"), fleet.path("users"))

    give("~*")
    admin, nodes = fleet.gateway("--users-file", fleet.path("users")), fleet.awake()
    need(admin.insist("RPUSH", "{b}queue", "job") == 1, "no job was pushed")
    workers = [Client(admin.port, timeout=30, patient=True) for _ in range(2)]
    for worker in workers:
        need(worker.pipeline([("AUTH", "jobs", "the-workers-password"), ("CLIENT", "SETNAME", "patient"), ("EXISTS", "rq:workers")]) == ["OK", "OK", 0], "no login")

    def send(client, *commands):
        threading.Thread(target=client.pipeline, args=(commands,), daemon=True).start()
        time.sleep(0.2)

    fleet.freeze(*nodes)
    if not CONTROL:
        send(Client(admin.port, timeout=30), ("SSUBSCRIBE", "{a}news"))
    send(workers[0], ("SET", "{a}key", "written"))
    send(workers[1], *[("SET", "rq:heartbeat", 1)] * (not CONTROL), ("BRPOP", "{b}queue", 0))
    give("")
    fleet.send(signal.SIGHUP, "gateway")
    time.sleep(8)
    fleet.wake(*nodes)
    time.sleep(6)
    ran = ["the SET"] * (admin.insist("GET", "{a}key") is not None) + ["the BRPOP"] * (admin.insist("LLEN", "{b}queue") != 1)
    expect(not ran, " and ".join(ran) + " ran, 8 s after the right was taken away")
    return "neither ran"


check(story)
