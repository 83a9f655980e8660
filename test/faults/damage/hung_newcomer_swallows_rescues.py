#!/usr/bin/env python3
"""All six machines get 30 s of notice, and new ones start at once. The whole disk of one new machine hangs just after it has joined.

That disk is a powerfs, whose process is stopped. The other new machines have time and room for everything.
One of them is in the same pool, so three sound pools are there.

Right: the machine counts as ailing, its copies go to the others, and every key can be read and written after the deadline.
Control: that machine's process is frozen as well, so that it falls silent.
"""
from cells import *
import power_cuts

NEW = ["a3", "a3", "b3", "c3"]


def story():
    m = Cells(16, founding=(), mbit=100)
    power_cuts.take_helper(m)
    saved = save(client := m.client(), {f"key{i}": os.urandom(50_000) for i in range(600)})
    need(within(30, m.healthy), "the loaded cluster did not get healthy")
    old = m.machines()
    for name in old:
        m.limit(name)
    m.reclaim(old, 30)
    disk = power_cuts.Disk(m.path(f"n{m.count + 1}"))
    m.limit(victim := m.add(NEW[0]))
    need(within(10, lambda: "in the cluster" in open(m.path(victim + ".log")).read(), pause=0.005), "the new machine did not join")
    time.sleep(0.1)
    if CONTROL:
        m.freeze(victim)
    disk.process.send_signal(signal.SIGSTOP)
    for mark in glob.glob("/dev/shm/*/*"):  # machines share no memory, and a starting node would look at this one's directory
        if m.path(victim).encode() in power_cuts.content(mark):
            os.remove(mark)
    for pool in NEW[1:]:
        m.limit(m.add(pool))
    need(within(40, lambda: not set(old) & set(m.address)), "nodes outlived their notice")
    began = time.monotonic()
    time.sleep(5)
    status = m.status()
    ailing = any(x["name"] == victim and x.get("ailing") for x in status["machines"])
    few = dict(list(saved.items())[:24])
    refused = [r for key, value in few.items() if (r := client("SET", key, value)) != "OK"]
    healed = within(130, lambda: m.status()["shards"]["parked"] == 0, pause=1)
    took = f"{time.monotonic() - began:.0f} s after it" if healed else "not within 130 s"
    lost = m.missing(saved)
    disk.process.kill()
    expect(not lost, f"{lost} saved keys are missing")
    expect(not refused, f"5 s after the deadline {status['shards']['parked']} shards are parked, and {len(refused)} of 24 writes fail ({''.join(refused[:1])}). "
                        f"{victim} is {'' if ailing else 'not '}ailing. Writes returned {took}")
    return "no shard parked, and every key can be read and written"


power_cuts.build_helper()
check(story, private=True)
