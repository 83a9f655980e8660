#!/usr/bin/env python3
"""A region fails by degrees: one shard's machines stop answering, which makes a gap after 30 s, and the other shards go on taking orders.
The follower waits at the gap, since no base can be taken. The operator cuts over with --accept-data-loss. The machines return, and the shipper
stops the first region and says that `changes --from PLACE/lost` "lists those that it has lost". The manual says to repeat those, and take the way back.

Right (docs/regions.md): every acknowledged order is in the second region, or in `lost`. CONTROL=1 sends no transactions, so there is no gap.
"""
import itertools
from feeds import *


def story():
    east = Fleet()
    east.spot(range(1, 11))
    east.found(4, "--no-standbys")
    client, feed = east.gateway(), Feed(east)
    west, west_client = small_cluster(2, nodes=5)
    tags = {east.locate(key)["shard"]: key for key in east.key_of_each_shard(4)}
    voters = {shard: set(east.voters(key)) for shard, key in tags.items()}
    doomed, sound = max(itertools.permutations(voters, 2), key=lambda pair: len(voters[pair[0]] - voters[pair[1]]))
    machines = sorted(voters[doomed], key=lambda name: name in voters[sound])[:3]
    feed.ship()
    feed.await_base()
    follow = "import", "--seed", west.seeds, "--follow", feed.place
    west.start("follower", *follow)
    need(within(30, lambda: "lag" in log_of(west, "follower")), log_of(west, "follower")[-300:])

    for n in range(0 if CONTROL else 300):
        client("MSET", tags[doomed], n, tags[sound], n)
    east.freeze(*machines)
    numbers, saved = itertools.count(), []

    def take_orders(seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            if client("SET", key := f"{{{tags[sound]}}}order:{next(numbers)}", "paid") == "OK":
                saved.append(key)
            time.sleep(0.05)
    take_orders(50)
    need(CONTROL or "has a gap" in log_of(west, "follower"), "no transaction was caught between two fetches, so there is no gap")
    need((done := west.spotkv(*follow, "--cut-over", "--accept-data-loss")).returncode == 0, done.stderr)
    say(done.stdout)
    take_orders(2)
    east.wake(*machines)
    need(within(60, lambda: not east.running("shipper")), log_of(east, "shipper")[-300:])
    say(last_words := log_of(east, "shipper").splitlines()[-1])
    need(east.processes["shipper"].returncode == 0, last_words)
    lost = east.spotkv("changes", "--from", feed.place + "/lost", "--since", "start")
    expect(lost.returncode == 0, f"the manual's command says: {lost.stderr}")
    listed = {json.loads(line).get("key") for line in lost.stdout.splitlines()}
    absent = [key for key in saved if west_client.insist("GET", key) is None]
    nowhere = [key for key in absent if key not in listed]
    expect(not nowhere, f"the second region lacks {len(absent)} of {len(saved)} acknowledged orders, and `lost` lists only {len(absent) - len(nowhere)} of those")
    return f"the second region lacks {len(absent)} of {len(saved)} orders, and `lost` lists them all"


check(story)
