#!/usr/bin/env python3
"""Four of five voters are lost, and the survivor has one bad block. The operator runs `recover --accept-data-loss`.

Right: the last copy is not deleted. With `--discard-damaged` the shard then serves again.
Control: the block is sound.
"""
import glob
from lib import *


def story():
    fleet, client = small_cluster(1, nodes=5, memory_mb=64)
    save(client, {f"k{i}": os.urandom(20000) for i in range(400)})
    survivor, *lost = fleet.voters("k1")
    fleet.kill(survivor, *lost)
    tables = lambda: sorted(glob.glob(fleet.path(survivor) + "/replicas*/tables/*"))
    if not CONTROL:
        path = max(tables(), key=os.path.getsize)
        with open(path, "r+b") as f:
            f.seek(os.path.getsize(path) // 2)
            f.write(b"\x55\xaa\x55")
    fleet.restart(survivor)
    need(CONTROL or within(70, lambda: "is damaged" in open(fleet.path(survivor + ".log")).read()), "the scrub found nothing")
    fleet.seeds = fleet.addresses([survivor])
    fleet.spot([6, 7, 8, 9])
    time.sleep(2)
    recover = ["recover", *lost, "--accept-data-loss", "--nothing-else-runs"]
    done = fleet.command(*recover)
    say(done.stdout, done.stderr)
    need("shard 0" in done.stdout, "there is no plan")
    time.sleep(15)
    left = sum(map(os.path.getsize, tables()))
    expect(left > 4e6, f"the survivor has {left} bytes of tables left")
    done = fleet.command(*recover, "--discard-damaged") if done.returncode else done
    expect(done.returncode == 0 and client.insist("SET", "n", 0, seconds=40) == "OK", f"the shard stays down: {done.stdout} {done.stderr}")
    return f"{left} bytes of tables were kept"


check(story)
