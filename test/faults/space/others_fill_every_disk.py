#!/usr/bin/env python3
"""Another program fills the disks of all five nodes to the last byte. They are tmpfs mounts that only this check sees.

Right: DEL still works. In any case saved keys can be read, and writes return once that program's files are deleted.
Control: it fills two of the disks.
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
    saved = save(client, {f"cart{i}": os.urandom(1000) for i in range(200)})
    doomed = list(save(client, {f"{i}:" + "k" * 500: "v" for i in range(20_000)}))
    files = [fleet.path(name + "/other") for name in names[:2 if CONTROL else 5]]
    for file in files:
        subprocess.run(["dd", "if=/dev/zero", f"of={file}", "bs=64k"], capture_output=True)
    time.sleep(5)
    deleted, reply = 0, 1
    while doomed and reply == 1:
        replies = client.pipeline([("DEL", doomed.pop()) for _ in range(100)])
        deleted, reply = deleted + replies.count(1), next((r for r in replies if r != 1), 1)
    trouble = unread(client, saved)
    for file in files:
        os.remove(file)
    expect(within(30, lambda: client("SET", "again", "1") == "OK"), "writes did not return with the space")
    expect_saved(client, saved, 10, "after the space was back")
    expect(reply == 1 and not trouble, f"after {deleted} keys DEL got {reply}, and {trouble or 'every key could be read'}")
    return "DEL worked"


check(story, private=True)
