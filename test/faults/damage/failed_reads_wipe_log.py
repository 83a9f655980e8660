#!/usr/bin/env python3
"""Reads that fail for some seconds at a start make a node overwrite its log with zeros, if FORMAT is in the kernel's cache.

Five nodes hold 200 confirmed keys. Their processes are killed, and the machines stay up. For the first 5 s of their next
start the disks fail reads with EIO, as in second_set_aside.py, but what the kernel has cached can still be read, as on a real
machine. `fincore` says which files those are, and strace fails the reads of the others. Then reads work again.

Right: the data is still there. Either the cluster serves the keys, or every node's directory still has their values somewhere.
Control: the reads fail for 1 s.
"""
import glob
import sys

sys.dont_write_bytecode = True
from lib import *

SECONDS = 1 if CONTROL else float(os.environ.get("FAULT_SECONDS", 5))


def files(directory):
    return [os.path.join(at, name) for at, _, names in os.walk(directory) for name in names]


def cached(path):
    resident, size = map(int, subprocess.run(["fincore", "-nb", "-o", "RES,SIZE", path], capture_output=True, text=True).stdout.split())
    return resident >= size


def tracer(process):
    with open(f"/proc/{process.pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("TracerPid"))


def story():
    import lib
    need(shutil.which("strace") and shutil.which("fincore"), "strace and fincore must be on the PATH")
    fleet, client = small_cluster(4, nodes=5)
    names = fleet.awake()
    saved = save(client, {f"key{i}": os.urandom(16).hex().encode() for i in range(200)})
    time.sleep(1)
    fleet.kill(*names)
    for name in names:
        cold = [path for path in files(fleet.path(name)) if not cached(path)]
        need(cold, "every file is in the kernel's cache here")
        say(name, "has not cached", *sorted(map(os.path.basename, cold)))
        command = fleet.processes[name].args
        with open(fleet.path(name + ".log"), "a") as log:
            node = subprocess.Popen(["strace", "-D", "-f", "-qq", "-o", os.devnull, *(w for path in cold for w in ("-P", path)), "-e", "trace=read,pread64",
                                     "-e", "inject=read,pread64:error=EIO", *command], stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=fleet.environment)
        node.ends_by, fleet.processes[name] = signal.SIGKILL, node
        lib._processes.append(node)
    time.sleep(SECONDS)
    for name in fleet.awake():
        if pid := tracer(fleet.processes[name]):
            os.kill(pid, signal.SIGKILL)
    time.sleep(5)
    for name in set(names) & set(fleet.ended()):
        fleet.restart(name)
    if within(15, fleet.healthy):
        expect_saved(client, saved, 20, "after the reads worked again")
        return "the cluster serves every key"
    held = {name: b"".join(open(path, "rb").read() for path in files(fleet.path(name))) for name in names}
    emptied = [name for name in names if not any(value in held[name] for value in saved.values())]
    expect(not emptied, f"{len(emptied)} of 5 nodes have no confirmed value left in any file, and {fleet.health()}")
    return "every node still has its data"


check(story)
