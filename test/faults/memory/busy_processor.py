#!/usr/bin/env python3
"""A cluster shares one processor with 12 programs that never wait. One node of eight gets a notice, while 16 keys are written.

Right: in the 20 s after the notice no write fails, and p99 is under 50 ms.
Control: there are no such programs, and the cluster may use every processor. That needs a quiet machine.
"""
import lib
from lib import *


def story():
    fleet, client = small_cluster(16, nodes=8, memory_mb=128)
    keys = save(client, {f"k{i}": b"x" for i in range(16)})
    if not CONTROL:
        processor = max(os.sched_getaffinity(0))
        for i in range(12):
            neighbour = subprocess.Popen(["sh", "-c", "while :; do :; done"])
            neighbour.ends_by, fleet.processes[f"neighbour{i}"] = signal.SIGKILL, neighbour
            lib._processes.append(neighbour)
        for process in fleet.processes.values():
            system("taskset", "--all-tasks", "--pid", "--cpu-list", processor, process.pid)
    with Load(client.port, [("SET", key, "x") for key in keys], pause=0.05) as load:
        fleet.send(signal.SIGTERM, "n8")
        time.sleep(20)
    times = sorted(took for _, took, _ in load.calls)
    p99 = 1000 * times[len(times) * 99 // 100]
    finding = f"p99 of {len(times)} writes was {p99:.0f} ms, and {len(load.errors())} failed"
    expect(p99 < 50 and not load.errors(), finding)
    return finding


check(story)
