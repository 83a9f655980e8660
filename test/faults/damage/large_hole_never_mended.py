#!/usr/bin/env python3
"""A replica that has lost a large table is never mended or replaced, if reading that many rows takes a source over 2 s.

`sim up` runs five machines whose disks answer a read in half a millisecond, as a cloud volume does. The one shard holds
100 MB. On one follower the tables are cut to nothing, which its scrub finds. The other four replicas are sound and idle.

Right: within a minute of finding the damage, that machine has the shard's rows again.
Control: only one bit is flipped.
"""
import glob
import sys

sys.dont_write_bytecode = True
from lib import *

MB = int(os.environ.get("MB", 100))


def story():
    sim = Sim("--nodes", 5, "--pools", 5, "--shards", 1, "--split-mb", 0, "--memory-mb", 128, "--disk-read-delay", os.environ.get("DELAY", "500us"))
    for first in range(0, MB * 1000, 1000):
        reply = sim.client.insist("MSET", *(word for i in range(first, first + 1000) for word in (f"{{{first}}}cart:{i}", os.urandom(1000))))
        need(reply == "OK", f"MSET gave {reply}")
    time.sleep(15)
    need(within(30, sim.healthy), "the loaded cluster is not healthy")
    place = sim.locate("any")
    victim = next(m for m in sim.machines if m["id"] in place["voters"] and m["id"] != place["leader"])
    words = open(f"/proc/{victim['pid']}/cmdline").read().split("\0")
    directory = next(words[i + 1] if w == "--dir" else w[6:] for i, w in enumerate(words) if w.startswith("--dir"))
    log = os.readlink(f"/proc/{victim['pid']}/fd/2")

    def tables():
        return sorted(glob.glob(directory + "/replicas/tables/*"), key=os.path.getsize)

    def lines(text):
        with open(log) as file:
            return [line.strip() for line in file if text in line]

    for path in tables():
        with open(path, "r+b") as file:
            if CONTROL:
                file.seek(100)
                byte = file.read(1)
                file.seek(100)
                file.write(bytes([byte[0] ^ 1]))
            else:
                file.truncate(0)
    need(within(100, lambda: lines("a replica is damaged")), "the scrub did not find the damage")
    began = time.monotonic()

    def whole():
        try:
            return (lines("mended a damaged") or lines("deleting a damaged")) and sum(map(os.path.getsize, tables())) > MB * 5e5
        except FileNotFoundError:
            return False
    expect(within(60, whole), f"60 s after the damage was found, {victim['id']} has {sum(map(os.path.getsize, tables())) >> 20} MiB of tables, and "
           f"{sim.health()}. {len(lines('could not mend'))} mends failed: {''.join(lines('could not mend')[-1:])}")
    return f"the replica was whole again after {time.monotonic() - began:.0f} s"


check(story, private=True)
