#!/usr/bin/env python3
"""Three machines get 30 s of notice while large writes ask for more than the links carry.

Five spot machines with links of 100 Mbit/s (stated by --link-mbit) hold 16 shards and under 100 MB. Five on-demand machines are
empty. Sixteen clients each repeat a COPY of 4 MB. busy_shards_not_parked.py checks that such shards survive.

Right: a second before the deadline, every shard has five voters on machines that stay. Writes may fail throughout.
Control: the writers stop as the notice comes.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

NOTICE, SHARDS, SIZE = 30, 16, int(os.environ.get("SIZE", 4_000_000))


def story():
    with Sim("--nodes", 5, "--pools", 5, "--shards", SHARDS, "--link-mbit", 100, "--memory-mb", 512) as sim:
        keys = sim.key_of_each_shard(SHARDS)
        save(sim.client, {f"blob{i}": os.urandom(SIZE) for i in range(8)})
        need(within(30, sim.healthy), "the cluster is not healthy")
        doomed = [m["name"] for m in sim.status()["machines"] if m["name"].startswith("spot")][:3]
        with Load(sim.client.port, [("COPY", f"blob{i % 8}", f"{{blob{i % 8}}}{i}", "REPLACE") for i in range(16)], pause=0.02) as load:
            time.sleep(5)
            began = time.monotonic()
            for name in doomed:
                need(sim.command("reclaim", "--machine", name, "--notice", f"{NOTICE}s").returncode == 0, "no notice was given")
            if CONTROL:
                load.done.set()
            time.sleep(max(0, began + NOTICE - 1 - time.monotonic()))
            places = [sim.locate(key) for key in keys]
        need(all(places), "locate failed")
        late = [place for place in places if len(set(place["voters"]) - set(doomed)) < 5]
        say(f"{len(load.errors())} of {len(load.calls)} writes failed", *(f"\nshard {p['shard']} is on {p['voters']}" for p in late))
        expect(not late, f"{len(late)} of {SHARDS} shards lacked five staying voters at the deadline")
        return "every shard was moved in time"


check(story, private=True)
