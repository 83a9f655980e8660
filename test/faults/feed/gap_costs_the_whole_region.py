#!/usr/bin/env python3
"""One shard's machines stop answering, which makes a gap after 30 s, and no base can be taken. Another shard goes on taking orders.
The region is then lost for good, and the operator cuts over with --accept-data-loss.

Right: the second region has the orders but for the last seconds, and no half of a transaction. `lost` lists the changes that the gap has touched.
CONTROL=1 sends no transactions, so there is no gap.
"""
import itertools
from feeds import *


def story():
    east = Fleet()
    east.spot(range(1, 11))
    east.found(4, "--no-standbys")
    client, feed = east.gateway(), Feed(east)
    west, second = small_cluster(2, nodes=5)
    tags = {east.locate(key)["shard"]: key for key in east.key_of_each_shard(4)}
    voters = {shard: set(east.voters(key)) for shard, key in tags.items()}
    doomed, sound = max(itertools.permutations(voters, 2), key=lambda pair: len(voters[pair[0]] - voters[pair[1]]))
    feed.ship()
    feed.await_base()
    follow = "import", "--seed", west.seeds, "--follow", feed.place
    west.start("follower", *follow)
    need(within(30, lambda: "lag" in log_of(west, "follower")), log_of(west, "follower")[-300:])

    for n in range(0 if CONTROL else 300):
        client("MSET", tags[doomed], n, tags[sound], n)
    east.freeze(*sorted(voters[doomed], key=lambda name: name in voters[sound])[:3])
    saved, end = [], time.monotonic() + 45
    while time.monotonic() < end:
        if client("SET", key := f"{{{tags[sound]}}}order:{len(saved)}", "paid") == "OK":
            saved.append(key)
        time.sleep(0.05)
    need(CONTROL or "has a gap" in log_of(west, "follower"), "no transaction was caught between two fetches, so there is no gap")
    time.sleep(5)
    east.kill("shipper")
    need((done := west.spotkv(*follow, "--cut-over", "--accept-data-loss")).returncode == 0, done.stderr)
    say(done.stdout)
    absent = [key for key in saved if second.insist("GET", key) is None]
    expect(not absent, f"the second region lacks {len(absent)} of {len(saved)} orders, which were shipped, and in a sound shard")
    pair = second("MGET", tags[doomed], tags[sound])
    expect(pair[0] == pair[1], f"the second region has half of a transaction: {pair}")
    if not CONTROL:
        west.start("lost", "changes", "--from", feed.place + "/lost", "--since", "start", "--skip-gaps")
        expect(within(10, lambda: '"after":"299"' in log_of(west, "lost")), f"`lost` lacks the last transaction: {log_of(west, 'lost')[-300:]}")
        expect("order:" not in log_of(west, "lost"), "`lost` lists orders that the second region has")
    return f"the second region has all {len(saved)} orders"


check(story)
