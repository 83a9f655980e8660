#!/usr/bin/env python3
"""Eight pools of one machine, each under 1% full. Another program fills one machine's disk, and keeps it full. The cluster empties that machine.

Right (docs/monitoring.md, "Machines wanted"): one machine holds all the data a hundred times over, so no pool wants more than a few.
Control: the machine is drained instead.
"""
import re
import urllib.request

from lib import *


def story():
    fleet = Fleet()
    os.makedirs(fleet.path("n1"))
    mount("-t", "tmpfs", "-o", "size=1g", "tmpfs", fleet.path("n1"))
    fleet.spot(range(1, 9))
    fleet.found(200)
    http = free_address()
    client = fleet.gateway("--unordered", "--http", http)
    for j in range(20):
        client.pipeline([("SET", f"k{j}-{i}", os.urandom(2000)) for i in range(300)])
    time.sleep(5)

    def fill():
        fd = os.open(fleet.path("n1/other.log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        while True:
            try:
                os.write(fd, bytes(1 << 20))
            except OSError:
                time.sleep(0.05)
    threading.Thread(target=(lambda: fleet.command("drain", "n1")) if CONTROL else fill, daemon=True).start()
    in_status, in_metric = [], []
    with Load(client.port, [lambda: ("SET", f"k1-{random.randrange(300)}", "x" * 2000)] * 2):
        end = time.monotonic() + 20
        while time.monotonic() < end:
            in_status += [p["wanted"] for p in fleet.status().get("pools", []) if p["name"] == "p1"]
            text = urllib.request.urlopen(f"http://{http}/metrics/cluster").read().decode()
            in_metric += map(int, re.findall(r'machines_wanted\{pool="p1"\} (\d+)', text))
            time.sleep(0.1)
    finding = f"the pool wanted up to {max(in_status)} machines in the status and {max(in_metric)} in the metric, and {in_status[-1]} at the end"
    expect(max(in_status + in_metric) <= 4, finding)
    return finding


check(story, private=True)
