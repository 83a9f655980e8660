#!/usr/bin/env python3
"""Connections named `unordered` count up by a script that also writes a key which is not in KEYS. No client ever resends.
Four of six nodes are paused for 3 s, up to eight times. FAULT=kill kills and restarts them instead.
FORM=watch sends the script in a MULTI under a WATCH, whose EXEC must not answer nil.

Right: each script applies once. So the nth answer on a counter is n, until a call gets UNKNOWN, after which its client takes new keys.
Control: the connections have another name. CONTROL=declared keeps the name, and puts both keys in KEYS."""
import lib
from lib import *

E = os.environ.get
DECLARED = E("CONTROL") == "declared"
NAME = "ordered" if CONTROL and not DECLARED else "unordered"
SCRIPT = "return {redis.call('incr', KEYS[1]), redis.call('incr', KEYS[2] or ARGV[1])}"


def order(client, keys):
    script = ("EVAL", SCRIPT, 2 if DECLARED else 1, *keys)
    if E("FORM") != "watch":
        return client(*script)
    if isinstance(reply := client.pipeline([("UNWATCH",), ("WATCH", keys[0])])[1], Err):
        return reply
    reply = client.pipeline([("MULTI",), script, ("EXEC",)])[2]
    return reply[0] if isinstance(reply, list) else reply


def story():
    lib._environment["GOMAXPROCS"] = "2"
    fleet, first = small_cluster(16)
    wrong, replies, done = [], [], threading.Event()

    def count(me):
        client = Client(first.port, timeout=20, patient=True)
        for generation in range(10**6):
            need(client("CLIENT", "SETNAME", NAME) == "OK", "SETNAME failed")
            keys, n = (f"orders:{me}:{generation}", f"paid:{me}:{generation}"), 1
            while not done.is_set():
                began = time.monotonic()
                replies.append(reply := order(client, keys))
                if reply is None:
                    wrong.append(f"EXEC {n} answered nil, though nobody else writes its keys, and MGET gives {client.insist('MGET', *keys)}")
                    break
                if isinstance(reply, Err) and reply.startswith("NOTAPPLIED"):
                    time.sleep(0.1)
                    continue
                if not isinstance(reply, Err) and reply != [n, n]:
                    wrong.append(f"call {n} answered {reply} after {time.monotonic() - began:.1f} s, and MGET gives {client.insist('MGET', *keys)}")
                if reply != [n, n]:
                    break
                n += 1
            if done.is_set():
                return

    threads = [threading.Thread(target=count, args=(i,), daemon=True) for i in range(24)]
    for t in threads:
        t.start()
    for faults in range(1, 9):
        time.sleep(2)
        names = random.sample(list(fleet.address), 4)
        if E("FAULT") == "kill":
            fleet.kill(*names)
            time.sleep(3)
            for name in names:
                fleet.restart(name)
        else:
            fleet.freeze(*names)
            time.sleep(3)
            fleet.wake(*names)
        time.sleep(3)
        if wrong:
            break
    done.set()
    unknown = sum(isinstance(r, Err) and r.startswith("UNKNOWN") for r in replies)
    expect(not wrong, f"after {faults} faults, {len(wrong)} scripts had applied more often than their clients were told: {''.join(wrong[:1])}")
    need(unknown, "no call got UNKNOWN")
    return f"{len(replies)} scripts applied once at most, through {faults} faults. {unknown} got UNKNOWN"


check(story)
