#!/usr/bin/env python3
"""On one machine the syncs of new table files hang, as on a thin volume that can allocate no more. Its log and its reads still work.

Seven machines hold 16 shards, and clients write about 2 MB a second.

Right: as with any hung disk, the machine counts as ailing and others lead. From 10 s after the hang no write fails.
Control: every call to that disk hangs.
"""
import power_cuts
from lib import *


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet = power_cuts.PoweredFleet(memory_mb=int(os.environ.get("MEMORY_MB", 64)))
    power_cuts.take_helper(fleet)
    fleet.spot(range(1, 8))
    fleet.found(16)
    client = fleet.gateway()
    with Load(client.port, [lambda: ("SET", f"k{random.randrange(3000)}", os.urandom(20_000))] * 4, pause=0.04) as load:
        time.sleep(8)
        name = max(fleet.status()["machines"], key=lambda m: m["leaders"])["name"]
        fleet.disks[name]("hang", "." if CONTROL else "sync.*tables")
        since = time.monotonic() + 10
        time.sleep(70)
        machine, health = next(m for m in fleet.status()["machines"] if m["name"] == name), fleet.health()
        fleet.disks[name]("hang")
    errors, late = load.errors(since), load.errors(since + 50)
    calls = sum(began >= since for began, _, _ in load.calls)
    state = f"{name} leads {machine['leaders']} shards, and is {'' if machine.get('ailing') else 'not '}ailing. {health}"
    expect(not errors, f"from 10 s to 70 s after the hang {len(errors)} of {calls} writes failed, {len(late)} of them in the last 10 s ({''.join(errors[-1:])}). {state}")
    return f"none of {calls} writes failed. {state}"


power_cuts.build_helper()
check(story, private=True)
