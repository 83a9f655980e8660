"""A patient request that ends the node that runs it must cost two nodes at most, whatever its form. Each ended node is restarted at once.

The script and the killing are those of harmful_request_outlasts_restarts. FORMS chooses among the forms. CONTROL=1 sends the script with one key, alone."""
import threading
import time
import os

from lib import CONTROL, Client, check, every_case, expect, save, small_cluster, unread

SCRIPT = "for i=1,12e6 do end local t={} for i=1,50 do t[i]=string.rep('x',1000000+i) end for i=1,2e6 do end return redis.call('incr',KEYS[1])"
SPARE_KB = 30 * 1024
KEYS = [f"bull:{i}" for i in range(12)]
FORMS = {
    "one key": [("EVAL", SCRIPT, 1, KEYS[0])],
    "many tags": [("EVAL", SCRIPT, len(KEYS), *KEYS)],
    "two tags": [("EVAL", SCRIPT, 2, *KEYS[:2])],
    "undeclared": [("EVAL", "for i=1,12 do redis.call('get','bull:'..i) end " + SCRIPT, 1, KEYS[0])],
    "multi": [("MULTI",), *[("INCR", key) for key in KEYS[1:]], ("EVAL", SCRIPT, 1, KEYS[0]), ("EXEC",)],
    "pipeline": [("INCR", KEYS[0])] * 3 + [("EVAL", SCRIPT, 1, KEYS[0])],
    "long pipeline": [("INCR", key) for key in KEYS * 2] + [("EVAL", SCRIPT, 1, KEYS[0])],
    "read": [("EVAL_RO", SCRIPT.replace("incr", "get"), len(KEYS), *KEYS)],
}


def play(commands):
    fleet, client = small_cluster(16)
    with fleet:
        others, kills, done = save(client, {f"other{i}": b"x" for i in range(40)}), [], threading.Event()
        time.sleep(3)

        def enforce(name):
            limit = int(fleet._fact(name, "VmRSS")) + SPARE_KB
            while not done.wait(0.002):
                if int(fleet._fact(name, "VmRSS")) > limit:
                    kills.append(name)
                    fleet.kill(name)
                    time.sleep(float(os.environ.get("RESTART_AFTER", 1)))
                    fleet.restart(name)

        enforcers = [threading.Thread(target=enforce, args=(name,)) for name in fleet.awake()]
        for enforcer in enforcers:
            enforcer.start()
        reply = Client(client.port, timeout=15, patient=True).pipeline(commands)[-1]
        time.sleep(1)
        done.set()
        for enforcer in enforcers:
            enforcer.join()
        finding = f"it ended {len(kills)} nodes {kills}, and got {reply!r:.90}"
        expect(len(kills) <= 2, finding)
        return finding


names = ["one key"] if CONTROL else os.environ.get("FORMS", ",".join(FORMS)).split(",")
check(lambda: every_case({name: lambda name=name: play(FORMS[name]) for name in names}), private=True)
