#!/usr/bin/env python3
"""Three machines get 30 s of notice while small requests keep writing large rows in many shards.

Five spot machines with links of 100 Mbit/s (stated by --link-mbit) hold 16 shards and under 100 MB. Five on-demand machines are
empty. Sixteen clients each repeat a small request that writes a value of 4 MB: a COPY, or with KIND=setrange a SETRANGE of a byte.

Right: every shard is moved or parked in time. Within 20 s of the deadline, with the writers stopped, every saved key can be read,
with no operator. Writes may fail throughout.
Control: the writers stop as the notice comes.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

NOTICE, WRITERS, SIZE = 30, 16, int(os.environ.get("SIZE", 4_000_000))


def story():
    with Sim("--nodes", 5, "--pools", 5, "--shards", 16, "--link-mbit", 100, "--memory-mb", 512) as sim:
        saved = save(sim.client, {f"cart{i}": b"saved %d" % i for i in range(100)})
        if os.environ.get("KIND") == "setrange":
            save(sim.client, {f"blob{i}": os.urandom(SIZE) for i in range(WRITERS)})
            commands = [lambda i=i: ("SETRANGE", f"blob{i}", random.randrange(SIZE), "x") for i in range(WRITERS)]
        else:
            save(sim.client, {f"blob{i}": os.urandom(SIZE) for i in range(8)})
            commands = [("COPY", f"blob{i % 8}", f"{{blob{i % 8}}}{i}", "REPLACE") for i in range(WRITERS)]
        need(within(30, sim.healthy), "the cluster is not healthy")
        doomed = [m["name"] for m in sim.status()["machines"] if m["name"].startswith("spot")][:3]
        with Load(sim.client.port, commands, pause=0.02) as load:
            time.sleep(5)
            began = time.monotonic()
            for name in doomed:
                need(sim.command("reclaim", "--machine", name, "--notice", f"{NOTICE}s").returncode == 0, "no notice was given")
            time.sleep(0 if CONTROL else NOTICE + 1)
        time.sleep(max(0, began + NOTICE + 6 - time.monotonic()))
        say(f"{len(load.errors())} of {len(load.calls)} writes failed. After the deadline: {sim.status().get('shards')}, {sim.health()}")
        expect_saved(sim.client, saved, 20, "after the deadline")
        return "every saved key can be read"


check(story, private=True)
