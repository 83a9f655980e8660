"""storm.py [tls]: 9,000 callers time out after 250 ms, redial and retry three times, as many libraries do.

They ask for a third of the capacity, and for six seconds for five times all of it. Bystanders keep their connections.
"""

import sys

from lib import Cluster, between, good, say

MIX = "-keys 50000 -size 300 -reads 0.7"
BEFORE, BURST, AFTER, INTERVAL = 4, 6, 8, 0.5

with Cluster(nodes=6, gateway=("--memory-mb", 2048), tls=sys.argv[1:] == ["tls"]) as cluster:
    cluster.load("-fill -keys 50000 -size 300 -pipe 64 -unordered -every 1h")
    capacity = cluster.rate(f"{MIX} -conns 512 -for 4s")
    calm = capacity // 3
    # The slow start lets every connection have its first handshake.
    rates = f"{calm // 4}:{BEFORE - 1},{calm}:1,{5 * capacity}:{BURST},{calm}:{AFTER}"
    bystanders = cluster.start_load(f"{MIX} -conns 100 -every 1h -rate 100:{BEFORE + BURST + AFTER}")
    lines = cluster.load(f"{MIX} -conns 9000 -every {INTERVAL}s -patience 250ms -storm 3 -rate {rates}")
    longest = cluster.await_load(bystanders)[-1]["served_ms"][2]
    end = BEFORE + BURST
    unsettled = [line["at"] - end for line in between(lines, end, end + AFTER - INTERVAL) if good([line]) < 0.9 * calm * INTERVAL]
    say(
        f"capacity {capacity}, goodput {good(between(lines, BEFORE, end)) / BURST / capacity:.0%},",
        f"calm after {max(unsettled, default=0):.1f} s of {AFTER}, redials {lines[-1]['counts'].get('broken', 0)}, bystanders' longest wait {longest} ms",
    )
    say("    percent of the capacity, by half seconds:", *(round(good([line]) / INTERVAL / capacity * 100) for line in between(lines, BEFORE, end + 3)))
