"""What a cluster's nodes have used, as the kernel counts it."""

import os
import re
import resource
import time
from collections import Counter
from collections.abc import Callable

from lib import Cluster


def counters(c: Cluster) -> Counter:
    """Sums the nodes' CPU seconds, and what /proc/PID/io has. The tools that have ended add their CPU as `tools`."""
    tools = resource.getrusage(resource.RUSAGE_CHILDREN)
    sums = Counter(tools=tools.ru_utime + tools.ru_stime)
    for i in range(c.nodes):
        with open(f"/proc/{c.processes[i].pid}/stat") as stat, open(f"/proc/{c.processes[i].pid}/io") as io:
            sums["cpu"] += sum(map(int, stat.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")
            sums.update({name: int(value) for name, value in re.findall(r"(\w+): (\d+)", io.read())})
    return sums


def cost_of(c: Cluster, work: Callable[[], object]) -> Counter:
    before, began = counters(c), time.time()
    work()
    return counters(c) - before + Counter(seconds=time.time() - began)


def disk_bytes(c: Cluster, node: int) -> int:
    total = 0
    for folder, _, names in os.walk(f"{c.dir}/n{node}"):
        for name in names:
            try:
                total += os.lstat(f"{folder}/{name}").st_size
            except FileNotFoundError:
                pass
    return total


def await_merges(c: Cluster) -> None:
    """Returns once the nodes have all but stopped writing."""
    while cost_of(c, lambda: time.sleep(3))["write_bytes"] > 3e6:
        pass
