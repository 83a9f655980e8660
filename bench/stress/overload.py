"""overload.py [DEPTH...]: six nodes get five times their capacity from 9,000 connections, in pipelines of each depth."""

import collections
import sys

from lib import Cluster, between, good, say

MIX = "-keys 100000 -size 300 -reads 0.7"
CALM, BURST = 3, 12

with Cluster(nodes=6) as cluster:
    cluster.load("-fill -keys 100000 -size 300 -pipe 64 -unordered -every 1h")
    for depth in map(int, sys.argv[1:] or [1, 16]):
        capacity = cluster.rate(f"{MIX} -pipe {depth} -conns {max(512 // depth, 256)} -for 5s")
        takeovers = -cluster.summed("spotkv_takeovers_total")
        calm = f"{capacity // 4}:{CALM}"
        lines = cluster.load(f"{MIX} -pipe {depth} -conns 9000 -every 1s -rate {calm},{5 * capacity}:{BURST},{calm}")
        takeovers += cluster.summed("spotkv_takeovers_total")
        burst = between(lines, CALM, CALM + BURST)
        errors = collections.Counter()
        for kind, count in lines[-1]["counts"].items():
            errors[kind.split("_")[0]] += count
        _, p99, longest = lines[-1]["failed_ms"]
        say(
            f"depth {depth}: capacity {capacity}, goodput {good(burst) / BURST / capacity:.0%}, UNKNOWN {errors['UNKNOWN']},",
            f"{errors['NOTAPPLIED']} refusals (p99 {p99} ms, longest {longest}), longest wait {lines[-1]['served_ms'][2]} ms, takeovers {takeovers:.0f}",
        )
        say("    percent of the capacity, by seconds:", *(round(good([line]) / capacity * 100) for line in burst))
