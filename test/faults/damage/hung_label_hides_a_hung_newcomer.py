#!/usr/bin/env python3
"""A new machine has joined, and holds nothing yet. Its whole disk hangs. All six old machines then get 30 s of notice, and three more new ones start.

That disk is a powerfs, whose process is stopped. The other new machines have time and room for everything, in three sound pools.

Right: the machine counts as ailing, its copies go to the others, and every key can be written after the deadline.
Control: the shards have under 64 KiB, so no fetch is resumable.
"""
from cells import *
import power_cuts

NEW = ["a3", "a3", "b3", "c3"]


def story():
    m = Cells(16, founding=(), mbit=100)
    power_cuts.take_helper(m)
    saved = save(client := m.client(), {f"key{i}": os.urandom(500 if CONTROL else 50_000) for i in range(600)})
    need(within(30, m.healthy), "the loaded cluster did not get healthy")
    old = m.machines()
    disk = power_cuts.Disk(m.path(f"n{m.count + 1}"))
    m.limit(victim := m.add(NEW[0]))
    need(within(10, lambda: "in the cluster" in open(m.path(victim + ".log")).read(), pause=0.005), "the new machine did not join")
    time.sleep(float(E("IDLE", 3)))
    say("files", glob.glob(m.path(victim) + "/replicas/tables/*"))
    disk("hang", "create")
    for mark in glob.glob("/dev/shm/*/*"):  # machines share no memory, and a starting node would look at this one's directory
        if m.path(victim).encode() in power_cuts.content(mark):
            os.remove(mark)
    for name in old:
        m.limit(name)
    m.reclaim(old, 30)
    for pool in NEW[1:]:
        m.limit(m.add(pool))
    need(within(40, lambda: not set(old) & set(m.address)), "nodes outlived their notice")
    time.sleep(5)
    status = m.status()
    ailing = any(x["name"] == victim and x.get("ailing") for x in status["machines"])
    refused = [r for key, value in list(saved.items())[:24] if (r := client("SET", key, value)) != "OK"]
    disk.process.kill()
    finding = (f"5 s after the deadline {status['shards']['parked']} of 16 shards are parked and {status['shards']['unavailable']} unavailable, "
               f"and {len(refused)} of 24 writes fail ({''.join(refused[:1])}). {victim} is {'' if ailing else 'not '}ailing")
    expect(not refused, finding)
    return finding


power_cuts.build_helper()
check(story, private=True)
