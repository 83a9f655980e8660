#!/usr/bin/env python3
"""Eight pools of one machine, each under 1% full. Another program fills one machine's disk, once, and leaves LEAVE (40) MiB, so that it is full and not ailing. The cluster empties that machine.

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
        system("fallocate", "-l", 600 << 20, fleet.path("n1/first.log"))
        time.sleep(3)  # in which the node takes its reserve
        disk = os.statvfs(fleet.path("n1"))
        system("fallocate", "-l", disk.f_bavail * disk.f_frsize - (int(os.environ.get("LEAVE", 40)) << 20), fleet.path("n1/other.log"))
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
