#!/usr/bin/env python3
"""Nodes get SIGUSR1 between 0 and 6 ms after their start.

Right: each ends, by the signal or by stopping.
Control: whoever starts them blocks the signal, so that it waits until the node catches it.
"""
import lib
from lib import *


def story():
    fleet, deaf = Fleet(), 0
    if CONTROL:
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    for i in range(30):
        node = subprocess.Popen([lib._binary, "node", "--dir", fleet.path(f"n{i}"), "--listen", free_address(), "--pool", "p", "--zone", "z", "--memory-mb", "128"],
                                stderr=subprocess.DEVNULL)
        time.sleep(i * 0.0002)
        node.send_signal(signal.SIGUSR1)
        deaf += not within(2, lambda: node.poll() is not None, pause=0.02)
        node.kill()
        node.wait()
        shutil.rmtree(fleet.path(f"n{i}"), ignore_errors=True)
    expect(not deaf, f"{deaf} of 30 nodes went on running")
    return "all 30 ended"


check(story)
