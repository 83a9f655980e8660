#!/usr/bin/env python3
"""Another program fills the disks of all five nodes, and takes at once whatever is freed. They are tmpfs mounts that only this check sees.

Right: DEL still works.
Control: it does so on two of the disks.
"""
from lib import *


def keep_filling(path):
    with open(path, "wb", buffering=0) as file:
        while True:
            try:
                file.write(bytes(1 << 20))
            except OSError:
                time.sleep(0.005)


def story():
    fleet = Fleet(memory_mb=128)
    for i in range(1, 6):
        os.mkdir(fleet.path(f"n{i}"))
        mount("-t", "tmpfs", "-o", "size=300m", "tmpfs", fleet.path(f"n{i}"))
    names = fleet.spot(range(1, 6))
    fleet.found(4)
    client = fleet.gateway()
    doomed = list(save(client, {f"{i}:" + "k" * 500: "v" for i in range(20_000)}))
    for name in names[:2 if CONTROL else 5]:
        threading.Thread(target=keep_filling, args=(fleet.path(name + "/other"),), daemon=True).start()
    time.sleep(5)
    for done in range(0, len(doomed), 100):
        failed = [reply for reply in client.pipeline([("DEL", key) for key in doomed[done:done + 100]]) if reply != 1]
        expect(not failed, f"after {done} keys DEL got {failed[:1]}")
    return "DEL worked"


check(story, private=True)
