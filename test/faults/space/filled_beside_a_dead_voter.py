#!/usr/bin/env python3
"""Of five nodes, one is killed, and another program fills the disks of two others, once. They are private tmpfs mounts.

Right (storage.md: where fewer than three pools can store a write, "its ailing voters give up their file replicas/reserve"): DEL works.
Control: the disk of the first is filled too, and it is not killed.
"""
from lib import *


def story():
    fleet = Fleet(memory_mb=128)
    for i in range(1, 6):
        os.mkdir(fleet.path(f"n{i}"))
        mount("-t", "tmpfs", "-o", "size=300m", "tmpfs", fleet.path(f"n{i}"))
    names = fleet.spot(range(1, 6))
    fleet.found(4)
    client = fleet.gateway()
    doomed = list(save(client, {f"{i}:" + "k" * 500: "v" for i in range(20_000)}))
    if not CONTROL:
        fleet.kill("n3")
    for name in names[2 if CONTROL else 3:]:
        subprocess.run(["dd", "if=/dev/zero", f"of={fleet.path(name + '/other')}", "bs=64k"], capture_output=True)
    time.sleep(8)
    deleted, reply = 0, 1
    while doomed and reply == 1:
        replies = client.pipeline([("DEL", doomed.pop()) for _ in range(100)])
        deleted, reply = deleted + replies.count(1), next((r for r in replies if r != 1), 1)
    if reply == 1:
        return f"all {deleted} DELs worked"
    time.sleep(20)
    later = client.pipeline([("DEL", doomed.pop()) for _ in range(20)])
    kept = [name for name in names[3:] if os.path.exists(fleet.path(name + "/replicas/reserve"))]
    expect(later.count(1) == 20, f"after {deleted} keys DEL got {reply}; 20 s later {later.count(1)} of 20 work, and {kept} still keep their reserve")
    return "DEL worked again"


check(story, private=True)
