"""lifetimes.py REPLICAS...: writes of 1,000 bytes to five nodes that each hold every shard, without and with lifetimes of a second."""

import os
import sys

from lib import Cluster, between, good, say

# The rate is that of the second half, by when the sweep must be keeping up.
SECONDS = int(os.environ.get("SECONDS_EACH", 40))

for replicas in map(int, sys.argv[1:]):
    for name, extra in (("plain", ""), ("expiring", "EX 1")):
        if name not in os.environ.get("ONLY", name):
            continue
        with Cluster(shards=replicas, memory=2048) as cluster:
            lines = cluster.load(f"-keys 100000000 -size 1000 -conns 1000 -every 1s -for {SECONDS}s", "-extra", extra)
            rate = good(between(lines, SECONDS / 2, SECONDS)) / (SECONDS / 2)
            nodes = [cluster.metrics(i) for i in range(cluster.nodes)]
            failed = sum(count for kind, count in lines[-1]["counts"].items() if kind != "good")
            say(
                f"{replicas} replicas, {name}: {rate:.0f} a second, {failed} failed, p99 {lines[-1]['served_ms'][1]} ms,",
                f"{nodes[0]['spotkv_node_replica_bytes'] / 1e6:.0f} MB left, leaders {[int(node['spotkv_node_leaders']) for node in nodes]}",
            )
