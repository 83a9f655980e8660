"""A request that ends the node that runs it should stop at two nodes, since a third takes a shard's majority.

One script counts for about 100 ms, and then takes about 50 MiB. Both are within its limits. This check kills any node whose memory has grown by 30 MiB, as a tight memory limit would.
So it needs no bug in a command, and runs on any release: WITH_OLD=1 takes the one in $LAST_SPOTKV. It plays ROUNDS clusters, by default four.
CONTROL=1 has the script take no memory. PATIENT=1 sends it on a connection that is named patient."""
import os
import threading
import time

if os.environ.get("WITH_OLD"):
    os.environ["SPOTKV"] = os.environ["LAST_SPOTKV"]
from lib import CONTROL, Client, check, expect, save, say, small_cluster, unread

PIECES = 1 if CONTROL else 50
SCRIPT = f"for i=1,12e6 do end local t={{}} for i=1,{PIECES} do t[i]=string.rep('x',1000000+i) end for i=1,2e6 do end return redis.call('incr',KEYS[1])"


def one_round():
    fleet, client = small_cluster(4)
    with fleet:
        others, killed, done = save(client, {f"other{i}": b"x" for i in range(40)}), [], threading.Event()
        time.sleep(4)
        limits = {name: int(fleet._fact(name, "VmRSS")) + 30 * 1024 for name in fleet.awake()}

        def enforce():
            while not done.wait(0.001):
                for name in [name for name in limits if int(fleet._fact(name, "VmRSS")) > limits[name]]:
                    fleet.processes[name].kill()
                    killed.append(f"{name} at {time.monotonic() - began:.2f} s")
                    del limits[name]

        sender = Client(client.port, timeout=10, patient=True)
        if os.environ.get("PATIENT"):
            sender("CLIENT", "SETNAME", "patient")
        began, enforcer = time.monotonic(), threading.Thread(target=enforce)
        enforcer.start()
        reply = sender("EVAL", SCRIPT, 1, "counter")
        time.sleep(4)
        done.set()
        enforcer.join()
        say(f"{reply!r:.110}; ended {killed}; {unread(client, others) or 'all other keys can be read'}")
        return len(killed)


def story():
    counts = [one_round() for _ in range(int(os.environ.get("ROUNDS", 4)))]
    expect(max(counts) <= 2, f"one request, sent once, ended {counts} of 6 nodes")
    return f"one request ended {counts} of 6 nodes"


check(story, private=True)
