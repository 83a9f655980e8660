#!/usr/bin/env python3
"""All six holders of one shard of 14 MB get 30 s of notice. One new machine stays, on a link of 8 Mbit/s. Keys are overwritten and deleted throughout.
That machine is killed twice while it fetches the shard, and is down for a second each time.

Right: after `recover`, every key has its last confirmed value, or one that was written later and not answered.
Control: the machine does not restart. STORED=1 has nodes with so little memory that the rows are in tables, and are merged meanwhile.
"""
import threading

from cells import *


def story():
    m = Cells(1, founding=("--cell-machines", 0), extra=("--memory-mb", 64) if E("STORED") else ())
    allowed = {key: {value} for key, value in save(m.client(), {f"key{i}": os.urandom(10_000) for i in range(1400)}).items()}
    old = m.machines()
    m.mbit, m.extra = 8, ("--link-mbit", 8)
    new = m.add("a3")
    m.limit(new)
    need(within(30, lambda: new in m.held()), "the new machine did not join")
    need(not m.held()[new][1], "the new machine has a copy already")
    client, ends, confirmed = m.client(), time.monotonic() + 24, []

    def write():
        while time.monotonic() < ends:
            key, value = random.choice(list(allowed)), random.choice([None, os.urandom(100)])
            reply = client("SET", key, value) if value else client("DEL", key)
            if isinstance(reply, Err):
                allowed[key].add(value)
            else:
                allowed[key] = {value}
                confirmed.append(key)
            time.sleep(0.02)
    writer = threading.Thread(target=write)
    m.reclaim(old, 30)
    writer.start()
    for pause in 8, 6:
        time.sleep(pause)
        if not CONTROL:
            m.kill(new)
            time.sleep(1)
            m.restart(new)
    writer.join()
    need(within(40, lambda: not set(old) & set(m.address)), "the machines did not go")
    need(len(confirmed) > 100, f"only {len(confirmed)} writes were confirmed")
    m.unlimit(new)
    m.mbit, m.extra = 0, ()
    time.sleep(8)
    expect(m.recover() == 0, "`recover` finds nothing of the shard")

    def read():
        replies = m.client().pipeline([("GET", key) for key in allowed])
        return None if any(isinstance(reply, Err) for reply in replies) else replies
    need(replies := within(50, read), f"the shard does not answer: {m.health()}")
    wrong = sum(reply not in values for reply, values in zip(replies, allowed.values()))
    expect(not wrong, f"{wrong} of {len(allowed)} keys have a wrong value, after {len(confirmed)} confirmed writes")
    return f"all {len(allowed)} keys are right, after {len(confirmed)} confirmed writes"


check(story, private=True)
