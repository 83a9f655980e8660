#!/usr/bin/env python3
"""A shard is away. Two users each have a GET waiting for it, and a SET on a patient connection.
One user then loses the keys, and the other is removed. 35 s after the gateway has shown that it knows, the shard returns.

Right: new rights bind open connections, so the waiting commands fail. No value is given, and nothing is written.
Control: the rights go before the commands are sent."""
from concurrent.futures import ThreadPoolExecutor
from lib import *

PASSWORD = "Qm7vXr2LpT9sKd4WzN8c"


def story():
    fleet, _ = small_cluster(1, nodes=5)

    def users(**rules):
        with open(fleet.path("users.new"), "w") as file:
            file.writelines(f"user {name} on >{PASSWORD} {text}\n" for name, text in {"owner": "~* +@all", **rules}.items())
        os.rename(fleet.path("users.new"), fleet.path("users"))

    def log_in(name):
        client = Client(port, timeout=90, patient=True)
        client.pipeline([("AUTH", name, PASSWORD), ("CLIENT", "SETNAME", "patient")])
        need(client.insist("EXISTS", "rq:queues") == 0, "a user could not log in")
        return client

    def revoke():
        users(limited="~other +@all")
        need(within(10, lambda: b"removed" not in owner("ACL", "USERS")), "the file was not reloaded")
    users(limited="~* +@all", removed="~* +@all")
    port = fleet.gateway("--users-file", fleet.path("users")).port
    owner = log_in("owner")
    save(owner, {"card": b"4111"})
    commands = {(name, *words): log_in(name) for name in ("limited", "removed") for words in (("GET", "card"), ("SET", name, "x"))}
    fleet.freeze("n1", "n2", "n3")
    if CONTROL:
        revoke()
    time.sleep(3)
    pool = ThreadPoolExecutor(4)
    waits = {command: pool.submit(client, *command[1:]) for command, client in commands.items()}
    time.sleep(1)
    revoke()
    time.sleep(35)
    fleet.wake("n1", "n2", "n3")
    served = {" ".join(command): wait.result() for command, wait in waits.items() if not isinstance(wait.result(), Err)}
    written = owner.insist("EXISTS", "limited", "removed")
    expect(not served and not written, f"35 s after their rights were gone, these were served: {served}, and {written} keys were written")
    return "all were refused"


check(story)
