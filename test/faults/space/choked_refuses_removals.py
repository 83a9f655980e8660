#!/usr/bin/env python3
"""A machine that takes "only removals" refuses some removals, which a full machine took before.

Five nodes have disks of 400 MB. Another program leaves 16 MiB free on each. Then members are removed: by pops
over keys of several tags, by a script whose keys have several tags, and by a field's lifetime that has passed.

Right: every removal is taken.
Control: 50 MiB are left, so that the machines are only full.
"""
import sys

sys.dont_write_bytecode = True
from lib import *


def story():
    fleet = Fleet()
    for i in range(1, 6):
        os.mkdir(fleet.path(f"n{i}"))
        mount("-t", "tmpfs", "-o", "size=400m", "tmpfs", fleet.path(f"n{i}"))
    fleet.spot(range(1, 6))
    fleet.found(4)
    client = fleet.gateway()
    a, b = fleet.key_of_each_shard(4)[:2]
    members = [f"member{i}" for i in range(20)]
    for tag in a, b:
        for command in (("RPUSH", f"{{{tag}}}list", *members), ("ZADD", f"{{{tag}}}rank", *(w for m in members for w in (1, m))),
                        ("HSET", f"{{{tag}}}hash", *(w for m in members for w in (m, 1)))):
            need(client.insist(*command) == 20, f"{command[0]} failed")
    time.sleep(6)
    for i in range(1, 6):
        disk = os.statvfs(fleet.path(f"n{i}"))
        with open(fleet.path(f"n{i}/filler"), "w") as filler:
            os.posix_fallocate(filler.fileno(), 0, disk.f_bavail * disk.f_frsize - ((50 if CONTROL else 16) << 20))
    time.sleep(3)
    need(isinstance(client("SET", "new", "x"), Err), "the machine is not full")
    need(client("LPOP", f"{{{a}}}list") == b"member0", "even a plain LPOP fails")
    removals = {
        "LMPOP": ("LMPOP", 2, f"{{{a}}}list", f"{{{b}}}list", "LEFT"),
        "ZMPOP": ("ZMPOP", 2, f"{{{a}}}rank", f"{{{b}}}rank", "MIN"),
        "a script of two HDELs": ("EVAL", "return redis.call('HDEL', KEYS[1], 'member1') + redis.call('HDEL', KEYS[2], 'member1')", 2, f"{{{a}}}hash", f"{{{b}}}hash"),
        "HEXPIRE 0": ("HEXPIRE", f"{{{a}}}hash", 0, "FIELDS", 1, "member2"),
    }
    refused = {name: reply for name, command in removals.items() if isinstance(reply := client(*command), Err)}
    expect(not refused, f"{', '.join(refused)} were refused: {''.join(list(refused.values())[:1])}")
    return "every removal was taken"


check(story, private=True)
