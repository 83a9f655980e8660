#!/usr/bin/env python3
"""A node's log goes to a pipe that is full, since its reader has stalled. The node crashes, which SIGABRT stands for.

Right: the process ends, so that its service manager can start it again.
Control: the pipe is not full.
"""
import lib
from lib import *


def story():
    fleet, (reader, writer), address = Fleet(), os.pipe(), free_address()
    node = subprocess.Popen([lib._binary, "node", "--dir", fleet.path("n1"), "--listen", address, "--pool", "p", "--zone", "z", "--memory-mb", "128"], stderr=writer)
    try:
        need(os.read(reader, 1), "the node logged nothing")
        time.sleep(1)
        if CONTROL:
            threading.Thread(target=os.fdopen(reader, "rb").read, daemon=True).start()
        else:
            threading.Thread(target=os.write, args=(writer, bytes(1 << 20)), daemon=True).start()
        time.sleep(0.5)
        node.send_signal(signal.SIGABRT)
        expect(within(10, lambda: node.poll() is not None), "10 s after its crash the process has not ended")
    finally:
        node.kill()
    return "the process ended"


check(story)
