#!/usr/bin/env python3
"""Another program fills the disk of one of five nodes, once. It is ailing, and the other four take all writes.
That node is then restarted gracefully. The disks are private tmpfs mounts.

Right (storage.md: "its shards then take all writes without it, as long as three pools can store them"): new keys are stored.
Control: no restart.
"""
from lib import *

FILLED = int(os.environ.get("FILLED", 1))


def story():
    fleet = Fleet(memory_mb=1024)
    for i in range(1, 6):
        os.mkdir(fleet.path(f"n{i}"))
        mount("-t", "tmpfs", "-o", "size=400m", "tmpfs", fleet.path(f"n{i}"))
    names = fleet.spot(range(1, 6))
    fleet.found(8)
    client = fleet.gateway()
    save(client, {f"cart{i}": os.urandom(1000) for i in range(200)})
    time.sleep(3)

    def refused():
        return [r for r in client.pipeline([("SET", os.urandom(8).hex(), "x" * 100) for _ in range(40)]) if r != "OK"]

    def states():
        return {m["name"]: "ailing" if m.get("ailing") else "full" if m.get("full") else m.get("state", "up") for m in fleet.status()["machines"]}, \
            [n for n in names if os.path.exists(fleet.path(n + "/replicas/reserve"))], fleet.ended()
    for name in names[5 - FILLED:]:
        subprocess.run(["dd", "if=/dev/zero", f"of={fleet.path(name + '/other')}", "bs=64k"], capture_output=True)
    time.sleep(4)
    need(within(10, lambda: not refused()), "writes do not go on beside the ailing")
    say("filled:", states())
    if not CONTROL:
        fleet.send(signal.SIGUSR1, "n5")
        within(10, lambda: not fleet.running("n5"))
        fleet.kill("n5")
        fleet.restart("n5")
    time.sleep(8)
    within(int(os.environ.get("WAIT", 30)), lambda: not refused(), pause=1)
    errors = refused()
    expect(not errors, f"long after the restart, {len(errors)} of 40 new keys get {''.join(errors[:1])}; {states()}")
    return f"new keys are stored; {states()}"


check(story, private=True)
