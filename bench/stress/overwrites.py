"""overwrites.py SIZE KEYS SECONDS [carts]: overwrites at full speed, beside small requests. Prints the space and the CPU that they take."""

import sys
import time

from costs import counters, disk_bytes
from lib import Cluster, good, say

size, keys, seconds = map(int, sys.argv[1:4])
flags = f"-keys {keys} -size {size} -conns 16 -pipe {max(64000 // size, 4)} -unordered -every 1h" + " -carts" * ("carts" in sys.argv)
with Cluster(shards=64) as c:
    c.load(flags + " -fill")
    c.load("-prefix small: -keys 1000 -fill")
    before, began, fullest = counters(c), time.time(), 0
    small = c.start_load(f"-prefix small: -keys 1000 -reads 0.7 -conns 500 -every 1h -rate 200:{seconds}")
    large = c.start_load(flags + f" -for {seconds}s")
    while time.time() < began + seconds:
        fullest = max(fullest, *(disk_bytes(c, i) for i in range(c.nodes)))
        time.sleep(0.5)
    written, cost = good(c.await_load(large)[-1:]) * size, counters(c) - before
    say(f"{written / seconds / 1e6:.0f} MB a second. The fullest disk held {fullest / keys / size:.2f} times the data.")
    say(f"A node wrote each byte {cost['write_bytes'] / c.nodes / written:.1f} times, for {cost['cpu'] / c.nodes / written * 1e9:.1f} ms of CPU a MB.")
    say(f"It says that it stores {c.metrics(0)['spotkv_node_replica_bytes'] / keys / size:.2f} times the data. Small requests:", c.await_load(small)[-1])
