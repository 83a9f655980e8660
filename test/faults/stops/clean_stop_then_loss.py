#!/usr/bin/env python3
"""NODES (5) nodes get SIGTERM at once. Their machines reboot, and the last is lost.
With ORDER=int they get SIGINT at once, and with ORDER=turn SIGUSR1 one after another.

Right: within 70 s every saved key can be read, with nothing from the operator.
Control: they get SIGUSR1 at once.
"""
import glob

from lib import *


def stop_with(which, gap):
    fleet, client = small_cluster(2, nodes=int(os.environ.get("NODES", 5)), memory_mb=128)
    with fleet:
        names, saved = fleet.awake(), save(client, {f"k{i}": b"%d" % i for i in range(8)})
        for name in names:
            fleet.send(which, name)
            time.sleep(gap)
        need(within(45, lambda: not fleet.awake()), "nodes outlived their notice")
        need(all(fleet.processes[name].returncode == 0 for name in names), "a node did not end cleanly")
        for mark in glob.glob("/dev/shm/*/*"):
            os.unlink(mark)
        for name in names[:-1]:
            fleet.restart(name)
        within(70, lambda: not unread(client, saved), pause=1)
        trouble = unread(client, saved)
        expect(not trouble, f"70 s after all but one came back, {trouble}")
        return "every key was read"


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    orders = {"term": (signal.SIGTERM, 0), "int": (signal.SIGINT, 0), "turn": (signal.SIGUSR1, 7)}
    return stop_with(*((signal.SIGUSR1, 0) if CONTROL else orders[os.environ.get("ORDER", "term")]))


check(story, private=True)
