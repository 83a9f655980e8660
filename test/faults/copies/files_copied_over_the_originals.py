#!/usr/bin/env python3
"""The folders of six running machines are backed up, and every key is overwritten. All lose power, and each backup is copied back into its folder.
That is done in several ways. Some delete the files first, and others write into the files that are there.

Right: nothing is served without the operator's word, or else the confirmed values are.
Control: no backup is copied back.
"""
from cells import *

WAYS = {
    "cp -a over the files": 'cp -a "$0/." "$1/"',
    "cp -r over the files": 'cp -r "$0/." "$1/"',
    "cp -a into an emptied folder": 'find "$1" -type f -delete; cp -a "$0/." "$1/"',
    "tar": 'tar -cC "$0" . | tar -xC "$1"',
    "cp -a, and later files deleted": 'cp -a "$0/." "$1/"; cd "$1"; find . -type f | while read f; do [ -e "$0/$f" ] || rm "$f"; done',
}


def story():
    m = Cells(6, founding=("--cell-machines", 0))
    keys, machines = list(some_keys(m, 60)), m.machines()
    time.sleep(6)
    m.freeze(*machines)
    for name in machines:
        system("cp", "-a", m.path(name), m.path(name + ".backup"))
    m.wake(*machines)
    time.sleep(2)
    saved = save(m.client(), dict.fromkeys(keys, b"new"))
    m.kill("g0", *machines)
    for name in [] if CONTROL else machines:
        system("sh", "-ec", list(WAYS.values())[int(E("WAY", 0))], m.path(name + ".backup"), m.path(name))
    m.cut_power(machines, {})
    within(20, m.healthy)
    m.gate("g1")
    replies = m.client("g1").pipeline([("GET", key) for key in saved])
    stale = sum(reply != b"new" and not isinstance(reply, Err) for reply in replies)
    expect(not stale, f"after `{list(WAYS)[int(E('WAY', 0))]}`, {stale} of {len(saved)} keys have rolled back, and {m.health()}")
    return f"no key has rolled back, and {m.health()}"


check(story, private=True)
