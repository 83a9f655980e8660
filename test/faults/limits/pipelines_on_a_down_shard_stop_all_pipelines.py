#!/usr/bin/env python3
"""40 clients each send a pipeline of 1,000 commands every 2 s, of which one is for a certain shard. Three of its voters are paused.
Another client, named `impatient`, sends pipelines of five INCRs to shards that are sound.

Right: those succeed within 3 s, as pipelines of four do.
Control: the 40 clients send nothing for the down shard.
"""
import os, sys, threading, time
sys.dont_write_bytecode = True
from lib import CONTROL, Client, Err, check, expect, need, say, small_cluster

CLIENTS, DEPTH, PATIENT, SECONDS = (int(os.environ.get(k, v)) for k, v in dict(CLIENTS=40, DEPTH=1000, PATIENT=0, SECONDS_DOWN=18).items())


def story():
    fleet, client = small_cluster(8, nodes=9)
    keys = fleet.key_of_each_shard(8)
    time.sleep(8)  # a new cluster moves voters at first
    voters = {k: fleet.voters(k) for k in keys}
    soundof = lambda a: [b for b in keys if len(set(voters[a][2:]) & set(voters[b])) < 3]
    down = max(keys, key=lambda a: len(soundof(a)))
    sound = soundof(down)
    need(len(sound) >= 3, "too few shards stay sound")
    fleet.freeze(*voters[down][2:])
    time.sleep(2)
    done = threading.Event()

    def write(i):
        c = Client(client.port, 100, patient=True)
        first = sound[1] if CONTROL else down
        commands = [("LPUSH", f"{'queue:' if PATIENT else ''}{{{first}}}{i}", "job")] + [("SET", f"{{{sound[2]}}}{i}.{j}", "v") for j in range(DEPTH - 1)]
        while not done.is_set():
            began = time.monotonic()
            c.pipeline(commands)
            time.sleep(max(0, began + 2 - time.monotonic()))
    for i in range(CLIENTS):
        threading.Thread(target=write, args=(i,), daemon=True).start()
        time.sleep(0.02)
    calls = {4: [], 5: []}

    def probe(n):
        c = Client(client.port, 60)
        while not done.is_set():
            began = time.monotonic()
            replies = c.pipeline([("INCR", f"{{{sound[j % 2]}}}n{n}.{j}") for j in range(n)])
            calls[n].append((time.monotonic() - began, [r for r in replies if isinstance(r, Err)]))
            time.sleep(0.3)
    threads = [threading.Thread(target=probe, args=(n,)) for n in calls]
    [t.start() for t in threads]
    time.sleep(SECONDS)
    done.set()
    [t.join() for t in threads]
    need(isinstance(client("SET", down, "x"), Err), f"the shard is not down: {fleet.locate(down)}")
    need(all(client("SET", k, "x") == "OK" for k in sound[:3]), "another shard is down too")
    say(" ".join(f"{t:.1f}{'E' if e else ''}" for t, e in calls[5]))
    finding = "; ".join(f"of {len(c)} pipelines of {n} on sound shards the longest took {max(t for t, _ in c):.1f} s, and {sum(bool(e) for _, e in c)} failed {[e[0] for _, e in c if e][:1]}" for n, c in calls.items())
    expect(max(t for t, _ in calls[5]) < 3 and sum(bool(e) for _, e in calls[5]) <= sum(bool(e) for _, e in calls[4]) + 2, finding)
    return finding


check(story)
