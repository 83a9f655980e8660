#!/usr/bin/env python3
"""A long script on one tag holds up short requests on other tags of its shard. No node fails.

A client takes a lease of 40 ms on a tag of its own, and then runs a script that looks at the lease and computes for
about 0.15 s, within the limits. Other clients, on other tags, use a rate limiter that reads TIME, a short lock, an MSET
across tags, and a plain SET.

Right: docs/scripts.md says that large scripts "hold up no short one". No short request fails, and those of over 50 ms take under a tenth of the time.
Control: the lease lasts an hour.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

LONG = """local n = redis.call('EXISTS', KEYS[1]) for i = 1, ARGV[1] do n = n + i % 3 end return redis.call('INCR', KEYS[2])"""
LIMITER = "return redis.call('SET', KEYS[1], redis.call('TIME')[1])"


def story():
    fleet, client = small_cluster(1, nodes=5)
    steps, jobs, done = int(os.environ.get("STEPS", 6_500_000)), [], threading.Event()
    began = time.monotonic()
    need((reply := client("EVAL", LONG, 2, "{t}lease", "{t}n", steps)) == 1, f"the script gives {reply}")
    say(f"alone, the script takes {time.monotonic() - began:.2f} s")

    def work(tag):
        own = Client(client.port)
        while not done.is_set():
            own("SET", f"{{{tag}}}lease", 1, "PX", 3_600_000 if CONTROL else 40)
            jobs.append(own("EVAL", LONG, 2, f"{{{tag}}}lease", f"{{{tag}}}n", steps))
    workers = [threading.Thread(target=work, args=(f"job{i}",), daemon=True) for i in range(int(os.environ.get("JOBS", 1)))]
    loads = {name: Load(client.port, [command], pause=0.05) for name, command in {
        "limiter": ("EVAL", LIMITER, 1, "limit"), "lock": ("SET", "lock", 1, "NX", "PX", 30), "SET": ("SET", "cart", 1), "MSET": ("MSET", "a", 1, "b", 1)}.items()}
    for t in workers:
        t.start()
    with loads["limiter"], loads["lock"], loads["SET"], loads["MSET"]:
        time.sleep(15)
    done.set()
    say(f"{sum(not isinstance(r, Err) for r in jobs)} of {len(jobs)} long scripts succeeded")
    wrong = []
    for name, load in loads.items():
        took = sorted(t for _, t, _ in load.calls)
        slow = sum(t for t in took if t > 0.05)
        say(text := f"{name}: {len(took)} calls, {len(load.errors())} errors, {slow:.1f} s of 15 spent in calls of over 50 ms, the longest {took[-1]:.2f} s")
        if slow > 1.5 or (load.errors() and "CROSSSLOT" not in load.errors()[0]):
            wrong.append(text)
    expect(not wrong, "; ".join(wrong))
    return "no short request was held up"


check(story)
