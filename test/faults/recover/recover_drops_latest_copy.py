#!/usr/bin/env python3
"""Three of five voters are lost. One survivor lags by a checkpoint, and the other has every write and some bad blocks.
The operator runs `recover --accept-data-loss`, as any loss of three calls for.

Right: the only copy of the latest writes is not deleted unasked. With `--discard-damaged` the shard serves the older ones.
Control: its blocks are sound.
"""
import glob
from lib import *


def story():
    fleet, client = small_cluster(1, nodes=5, memory_mb=64)
    older = save(client, {f"k{i}": os.urandom(20000) for i in range(400)})
    ahead, behind, *lost = fleet.voters("k1")
    time.sleep(2)
    fleet.freeze(behind)
    latest = save(client, {f"j{i}": os.urandom(20000) for i in range(400)})
    fleet.kill(ahead, behind, *lost)
    tables = lambda: glob.glob(fleet.path(ahead) + "/replicas*/tables/*")
    for path in [path for path in tables() if os.path.getsize(path) > 1e6 and not CONTROL]:
        with open(path, "r+b") as f:
            f.seek(os.path.getsize(path) // 3)
            f.write(b"\x55\xaa\x55")
    fleet.restart(ahead), fleet.restart(behind)
    need(CONTROL or within(70, lambda: "is damaged" in open(fleet.path(ahead + ".log")).read()), "the scrub found nothing")
    fleet.seeds = fleet.addresses([ahead, behind])
    fleet.spot([6, 7, 8])
    time.sleep(2)
    recover = ["recover", *lost, "--accept-data-loss", "--nothing-else-runs"]
    done = fleet.command(*recover)
    say(done.stdout, done.stderr)
    need("shard 0" in done.stdout, "there is no plan")
    if done.returncode == 0:
        expect_saved(client, older | latest, 40, "after the recovery")
        return "every key is served"
    expect((left := sum(map(os.path.getsize, tables()))) > 10e6, f"the damaged copy has {left} bytes of tables left")
    done = fleet.command(*recover, "--discard-damaged")
    expect(done.returncode == 0 and within(40, fleet.healthy), f"the shard stays down: {done.stdout} {done.stderr}")
    expect_saved(client, older, 20, "after the recovery")
    return "the damaged copy was kept until the operator gave it up"


check(story)
