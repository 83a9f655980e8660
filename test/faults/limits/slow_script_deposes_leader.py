"""A quiet cluster gets ten scripts that each count for about 100 ms, a second apart. There is no fault.

A leader that is alive answers the roll call, so no voter should take over. The check counts the nodes that spend processor time on each script, and the takeovers in the metrics.
CONTROL=1 gives the nodes --fixed-processors, so that they keep all their processors while they are quiet. WITH_OLD=1 runs the release in $LAST_SPOTKV."""
import os
import time
import urllib.request

if os.environ.get("WITH_OLD"):
    os.environ["SPOTKV"] = os.environ["LAST_SPOTKV"]
from lib import CONTROL, Fleet, check, expect, free_address, need


def story():
    fleet, ports = Fleet(*["--fixed-processors"] * CONTROL), [free_address() for _ in range(6)]
    nodes = [fleet.node(f"n{i}", f"p{i}", f"z{i % 3}", "--http", port) for i, port in enumerate(ports)]
    fleet.found(4)
    client = fleet.gateway()
    for _ in range(200):
        client.insist("SET", "counter", 0)
    time.sleep(4)

    def ticks():
        fields = [open(f"/proc/{fleet.processes[name].pid}/stat").read().split() for name in nodes]
        return [int(f[13]) + int(f[14]) for f in fields]

    def takeovers():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        lines = [line for port in ports for line in opener.open(f"http://{port}/metrics").read().decode().splitlines()]
        return int(sum(float(line.split()[-1]) for line in lines if line.startswith("spotkv_") and "takeovers" in line))

    at_first, runners = takeovers(), []
    for n in range(1, 11):
        before = ticks()
        reply = client("EVAL", "for i=1,12000000 do end return redis.call('incr',KEYS[1])", 1, "counter")
        need(reply == n, f"script {n} got {reply}")
        time.sleep(1)
        runners.append(sum(after - was >= 5 for was, after in zip(before, ticks())))
    count = takeovers() - at_first
    finding = f"ten scripts caused {count} takeovers, and each ran on so many nodes: {runners}"
    expect(count < 3, finding)
    return finding


check(story, private=True)
