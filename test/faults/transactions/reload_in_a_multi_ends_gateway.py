#!/usr/bin/env python3
"""No fault. A client has queued the same script twice in a MULTI, and has yet to send EXEC. The operator adds an unrelated user.

Right: the gateway goes on, and EXEC runs both scripts.
Control (CONTROL=1): the two scripts differ.
"""
import os

from lib import CONTROL, Client, check, expect, need, small_cluster, within

PASSWORD, SCRIPT = "Qm7vXr2LpT9sKd4WzN8c", "return redis.call('incr', KEYS[1])"


def story():
    fleet, _ = small_cluster(4, nodes=5)

    def users(*names):
        with open(fleet.path("users.new"), "w") as file:
            file.writelines(f"user {name} on >{PASSWORD} ~* &* +@all\n" for name in names)
        os.rename(fleet.path("users.new"), fleet.path("users"))

    users("shop")
    port = fleet.gateway("--users-file", fleet.path("users")).port
    client = Client(port, patient=True)
    replies = client.pipeline([("AUTH", "shop", PASSWORD), ("SET", "n", 0), ("MULTI",), ("EVAL", SCRIPT, 1, "n"), ("EVAL", SCRIPT + " " * CONTROL, 1, "n")])
    need(replies == ["OK", "OK", "OK", "QUEUED", "QUEUED"], f"queueing gave {replies}")
    users("shop", "reports")
    need(within(15, lambda: not fleet.running("gateway") or Client(port, patient=True)("AUTH", "reports", PASSWORD) == "OK"), "the file was not reloaded")
    reply = client("EXEC")
    ended = within(1, lambda: not fleet.running("gateway"))
    with open(fleet.path("gateway.log")) as log:
        said = [line.strip() for line in log if line.startswith("panic") or "Recheck" in line]
    expect(not ended, f"the gateway ended with all its connections: {said}")
    expect(reply == [1, 2], f"EXEC gave {reply}")
    return "the gateway went on, and EXEC ran both scripts"


check(story)
