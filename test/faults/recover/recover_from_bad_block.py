#!/usr/bin/env python3
"""Under a light load the power fails everywhere, and one machine never returns, so the status calls for `recover`.
Four copies survive. The one that `recover` chooses has one flipped bit in a cold block, which nothing has read yet.

Right: a bad block costs one replica (P100). The other three copies are sound, so the shard serves again, by itself or once `recover` is rerun (P145).
Control: the bit is flipped in a copy that `recover` does not choose.
"""
import glob
import re
from lib import *


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet, client = small_cluster(1, nodes=5, memory_mb=64)
    saved = save(client, {f"k{i}": os.urandom(20000) for i in range(400)})
    names = fleet.awake()
    with Load(client.port, [("INCR", "n")], pause=0.01):
        time.sleep(1)
        fleet.kill(*names)
    for mark in glob.glob("/dev/shm/*/*"):
        os.remove(mark)
    lost, survivors = names[-1], names[:-1]
    for name in survivors:
        fleet.restart(name)
    time.sleep(3)
    plan = fleet.command("recover", lost, "--dry-run")
    need(chosen := re.search(r"Rebuild shard 0 from (\w+)", plan.stdout), f"no plan: {plan.stdout} {plan.stderr}")
    victim = next(name for name in survivors if (name == chosen[1]) != CONTROL)
    path = max(glob.glob(fleet.path(victim) + "/replicas/tables/*"), key=os.path.getsize)
    with open(path, "r+b") as f:
        f.seek(os.path.getsize(path) // 2)
        byte = f.read(1)[0]
        f.seek(-1, 1)
        f.write(bytes([byte ^ 1]))
    need((done := fleet.command("recover", lost, "--accept-data-loss")).returncode == 0, f"recover failed: {done.stderr}")
    fleet.spot([6, 7])
    serves = lambda: client("SET", "n", 0) == "OK"
    if not within(int(os.environ.get("WAIT", 125)), serves, pause=1):
        again = fleet.command("recover", "--all-silent", "--accept-data-loss")
        say(*[line for line in open(fleet.path(victim + ".log")) if "damaged" in line][:4], fleet.command("status").stdout)
        expect(within(20, serves), f"with three sound copies, the shard takes no write ({client('SET', 'n', 0)}), a read gives "
               f"{client('GET', 'k1')!r:.90}, and recover says: {again.stdout} {again.stderr}")
    expect_saved(client, saved, 20, "after the recovery")
    expect(within(40, fleet.healthy), f"the shard does not heal: {fleet.health()}")
    return "the shard serves every saved key"


check(story, private=True)
