#!/usr/bin/env python3
"""The disk of a machine that holds replicas hangs (strace delays its syncs). The operator drains it.

Right: the drain succeeds, and every key can be read once the machine is stopped.
Control: the disk is sound.
"""
from lib import *


def story():
    fleet, client = small_cluster(8, nodes=7, memory_mb=128)
    saved = save(client, {f"cart{i}": b"saved" for i in range(50)})
    name = fleet.voters("cart0")[0]
    if not CONTROL:
        tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync",
                                   "-e", "inject=fsync,fdatasync:delay_enter=120s", "-p", str(fleet.processes[name].pid)])
        tracer.ends_by, fleet.processes["strace"] = signal.SIGKILL, tracer
        time.sleep(1)
        need(tracer.poll() is None, "strace could not attach")
    done = fleet.command("drain", name, "--timeout", "50s")
    expect(done.returncode == 0, f"the drain says: {done.stderr}")
    fleet.kill(name, *({"strace"} & set(fleet.processes)))
    expect_saved(client, saved, 20, "after the drain")
    return "the machine was drained"


check(story, private=True)
