#!/usr/bin/env python3
"""Many clients each count what two sets of about 3 MB have in common. Each command and each reply is a few bytes.

Right: the gateway, with --memory-mb 256, stays within one and a half times that, if need be by refusing some (journal/release-0.7/memory.md).
The control gives the sets one tag.
"""
import collections
from lib import *

MEMORY, CLIENTS = int(os.environ.get("MEMORY", 256)), int(os.environ.get("CLIENTS", 200))


def story():
    fleet, _ = small_cluster(16, memory_mb=512)
    client = fleet.gateway("--memory-mb", MEMORY)
    need(within(20, lambda: client("MSET", "a", 1, "b", 2) == "OK"), "the cluster has no commands across tags")
    sets = ["{one}a", "{one}b"] if CONTROL else fleet.key_of_each_shard(16)[:2]
    for key in sets:
        for first in range(0, 12_000, 2000):
            need(not isinstance(client.insist("SADD", key, *(f"{i:0250}" for i in range(first, first + 2000))), Err), "SADD failed")
    need(client.insist("SINTERCARD", 2, *sets) == 12_000, "the count fails even alone")
    with Load(client.port, [("SINTERCARD", 2, *sets)] * CLIENTS) as load, Load(client.port, [("GET", "a")]) as other:
        time.sleep(10)
    peak = int(fleet._fact("gateway", "VmHWM")) // 1024
    replies = collections.Counter(str(reply)[:60] for _, _, reply in load.calls)
    finding = (f"a gateway of --memory-mb {MEMORY} took {peak} MiB, and a node of 512 took {fleet.peak_mb()}; the replies were {replies.most_common(3)}; "
               f"{len(other.errors())} of {len(other.calls)} GETs of another key failed, and the longest took {other.longest():.1f} s")
    expect(peak < 1.5 * MEMORY, finding)
    return finding


check(story)
