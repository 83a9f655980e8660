"""A patient request that ends the node that runs it must cost two nodes at most, also if each is restarted at once, as a service manager would.

The script and the killing are those of harmful_request_ends_a_third_leader. CONTROL=1 has the script take no memory."""
import threading
import time

from lib import CONTROL, Client, check, expect, save, small_cluster, unread

PIECES = 1 if CONTROL else 50
SCRIPT = f"for i=1,12e6 do end local t={{}} for i=1,{PIECES} do t[i]=string.rep('x',1000000+i) end for i=1,2e6 do end return redis.call('incr',KEYS[1])"
SPARE_KB = 30 * 1024


def one_round(restart_after, shards):
    fleet, client = small_cluster(4)
    with fleet:
        others, kills, done = save(client, {f"other{i}": b"x" for i in range(40)}), [], threading.Event()
        keys = fleet.key_of_each_shard(4)[:shards]
        time.sleep(4)

        def enforce(name):
            limit = int(fleet._fact(name, "VmRSS")) + SPARE_KB
            while not done.wait(0.001):
                if int(fleet._fact(name, "VmRSS")) > limit:
                    kills.append(name)
                    fleet.kill(name)
                    time.sleep(restart_after)
                    fleet.restart(name)

        enforcers = [threading.Thread(target=enforce, args=(name,)) for name in fleet.awake()]
        sender = Client(client.port, timeout=20, patient=True)
        sender("CLIENT", "SETNAME", "patient")
        for enforcer in enforcers:
            enforcer.start()
        reply = sender("EVAL", SCRIPT, shards, *keys)
        time.sleep(4)
        done.set()
        for enforcer in enforcers:
            enforcer.join()
        answered = reply == 1 or "lost two nodes" in str(reply)
        finding = f"on {shards} shards, with restarts after {restart_after} s it ended {len(kills)} nodes, and got {reply!r:.70}"
        expect(len(kills) <= 2 and answered and not unread(client, others), finding)
        return finding


check(lambda: "; ".join(one_round(after, shards) for shards in (1, 3) for after in (0, 1, 5)), private=True)
