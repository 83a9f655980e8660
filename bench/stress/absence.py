"""absence.py SIGNAL:SECONDS...: one of nine nodes is away for so long under writes, and returns with its disk."""

import os
import signal
import sys
import time

from lib import Cluster, good, say

# Each node holds about two thirds of the data, and gets two thirds of the writes.
DATA_MB, RATE, SIZE = int(os.environ.get("DATA_MB", 1500)), int(os.environ.get("RATE", 500)), 1000
AWAY = 3


def copied(cluster: Cluster) -> float:
    """Returns the MB of snapshots that the running nodes have received."""
    nodes = [number for number in cluster.processes if number < cluster.nodes]
    metrics = [cluster.metrics(number) for number in nodes]
    return sum(value for node in metrics for name, value in node.items() if name.startswith("spotkv_node_snapshot_received_bytes_total")) / 1e6


for argument in sys.argv[1:]:
    how, seconds = argument.split(":")
    with Cluster(nodes=9, shards=256, memory=int(os.environ.get("MEMORY", 256))) as cluster:
        cluster.load(f"-fill -keys {DATA_MB * 125} -size 8000 -conns 50 -every 1h")
        time.sleep(30)
        held = cluster.metrics(AWAY)["spotkv_node_replica_bytes"] / 1e6
        load = cluster.start_load(f"-rate {RATE}:{int(seconds) + 5} -prefix hot: -keys 20000 -size {SIZE} -conns 50 -every 1h")
        time.sleep(2)
        away = cluster.processes.pop(AWAY)
        away.send_signal(getattr(signal, "SIG" + how))
        away.wait()
        before = copied(cluster)
        time.sleep(int(seconds))
        cluster.start_node(AWAY)
        written = good(cluster.await_load(load)[-1:]) * SIZE / 1e6
        cluster.cli("wait")
        time.sleep(30)
        holds = cluster.metrics(AWAY)["spotkv_node_replica_bytes"] / 1e6
        say(
            f"SIG{how}, away for {seconds} s: it held {held:.0f} MB and holds {holds:.0f}.",
            f"Clients wrote {written:.0f} MB, and snapshots took {copied(cluster) - before:.0f} MB.",
        )
