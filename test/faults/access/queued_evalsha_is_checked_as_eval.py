#!/usr/bin/env python3
"""The users file is read again while a MULTI with an EVALSHA is open.

Right, as on Valkey: a user who may run EVALSHA but not EVAL, and whose rights stay as they are, gets its EXEC. One who loses EVALSHA does not run it.
The control does the same with EVAL in the place of EVALSHA."""
from lib import *

SCRIPT = "return redis.call('incr', KEYS[1])"
USED, OTHER = ("eval", "evalsha") if CONTROL else ("evalsha", "eval")


def story():
    fleet, _ = small_cluster(4)

    def give(rules):
        with open(fleet.path("next"), "w") as file:
            file.write(f"user admin on >the-admins-password ~* +@all\nuser shop on >the-shops-password ~* +@all {rules}\n")
        os.rename(fleet.path("next"), fleet.path("users"))

    give("")
    admin = fleet.gateway("--users-file", fleet.path("users"))
    need(admin("AUTH", "admin", "the-admins-password") == "OK", "no login")
    sha = admin.insist("SCRIPT", "LOAD", SCRIPT)

    def reload(rules):
        give(rules)
        fleet.send(signal.SIGHUP, "gateway")
        time.sleep(3)

    def transaction(key, before, after):
        reload(before)
        shop = Client(admin.port, patient=True)
        replies = shop.pipeline([("AUTH", "shop", "the-shops-password"), ("MULTI",), (USED, SCRIPT if CONTROL else sha, 1, key)])
        need(replies == ["OK", "OK", "QUEUED"], f"the transaction began with {replies}")
        reload(after)
        return shop("EXEC")

    def kept():
        expect((reply := transaction("a", "-" + OTHER, "-" + OTHER)) == [1], f"EXEC gave {reply}")
        return "it ran"

    def lost():
        reply = transaction("b", "", "-" + USED)
        expect(admin.insist("GET", "b") is None, f"the script ran, and EXEC gave {reply}")
        return "it did not run"

    return every_case({"rights unchanged": kept, "right taken away": lost})


check(story)
