#!/usr/bin/env python3
"""Three of five voters are lost. The two survivors each have one bad block, in different rows, and one of them lags by a checkpoint.
The operator runs `recover --accept-data-loss`, as any loss of three calls for.

Right: every row has a sound copy, so most keys are served again. At the least, the last copies are not deleted (P100, P145).
Control: only the lagging survivor has a bad block.
"""
import glob
from lib import *


def story():
    fleet, client = small_cluster(1, nodes=5, memory_mb=64)
    saved = save(client, {f"k{i}": os.urandom(20000) for i in range(400)})
    ahead, behind, *lost = fleet.voters("k1")
    fleet.freeze(behind)
    save(client, {f"j{i}": os.urandom(20000) for i in range(130)})
    fleet.kill(ahead, behind, *lost)
    tables = lambda name: sorted(glob.glob(fleet.path(name) + "/replicas*/tables/*"))
    damaged = {behind: 0.7} if CONTROL else {ahead: 0.3, behind: 0.7}
    for name, where in damaged.items():
        path = next(p for p in tables(name) if os.path.getsize(p) > 1e6)
        with open(path, "r+b") as f:
            f.seek(int(os.path.getsize(path) * where))
            f.write(b"\x55\xaa\x55")
    fleet.restart(ahead), fleet.restart(behind)
    need(within(70, lambda: all("is damaged" in open(fleet.path(n + ".log")).read() for n in damaged)), "the scrub found nothing")
    time.sleep(15)  # for mends
    fleet.seeds = fleet.addresses([ahead, behind])
    fleet.spot([6, 7, 8])
    time.sleep(2)
    done = fleet.command("recover", *lost, "--accept-data-loss", "--nothing-else-runs")
    say(done.stdout, done.stderr)
    need("shard 0" in done.stdout, "there is no plan")
    within(40, fleet.healthy)
    time.sleep(5)
    missing = sum(reply is None for reply in client.pipeline([("GET", key) for key in saved]))
    left = sum(os.path.getsize(p) for name in (ahead, behind) for p in tables(name))
    expect(missing < 40 or left > 4e6, f"{missing} of {len(saved)} saved keys read as nil, and the survivors have {left} bytes of tables left")
    return f"{missing} keys read as nil, and {left} bytes of tables are left"


check(story)
