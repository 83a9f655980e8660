#!/usr/bin/env python3
"""Another program fills the disks of two of five nodes, once. They are ailing, and the other three take all writes.
A third disk is then full for 4 s, and is freed again. The disks are private tmpfs mounts.

Right (storage.md: "its shards then take all writes without it, as long as three pools can store them"): writes return.
Control: the third disk is left alone.
"""
from lib import *


def story():
    fleet = Fleet(memory_mb=1024)
    for i in range(1, 6):
        os.mkdir(fleet.path(f"n{i}"))
        mount("-t", "tmpfs", "-o", "size=400m", "tmpfs", fleet.path(f"n{i}"))
    fleet.spot(range(1, 6))
    fleet.found(8)
    client = fleet.gateway()
    save(client, {f"cart{i}": os.urandom(1000) for i in range(200)})
    time.sleep(3)

    def fill(name):
        subprocess.run(["dd", "if=/dev/zero", f"of={fleet.path(name + '/other')}", "bs=64k"], capture_output=True)

    def refused():
        return [r for r in client.pipeline([("SET", os.urandom(8).hex(), "x" * 100) for _ in range(40)]) if r != "OK"]

    def states():
        return {m["name"]: "ailing" if m.get("ailing") else "full" if m.get("full") else "up" for m in fleet.status()["machines"]}
    fill("n4")
    fill("n5")
    time.sleep(4)
    need(within(10, lambda: not refused()), "writes do not go on beside two ailing machines")
    say("before:", states())
    if not CONTROL:
        fill("n3")
        time.sleep(4)
        os.remove(fleet.path("n3/other"))
    time.sleep(5)
    within(int(os.environ.get("WAIT", 30)), lambda: not refused(), pause=1)
    errors = refused()
    expect(not errors, f"long after the third disk was freed, {len(errors)} of 40 new keys get {''.join(errors[:1])}; {states()}")
    return f"new keys are stored; {states()}"


check(story, private=True)
