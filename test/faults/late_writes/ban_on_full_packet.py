#!/usr/bin/env python3
"""Clients that each send one SET, read its reply, and retry it after a pause while it fails, as docs/clients.md says.
The link has an MTU of 1500 (MTU). One client's command happens to have the size of a full packet, 1448 bytes, and another's of two.
All nodes are paused for 4 s, once.

Right: once the cluster serves again, each retry succeeds.
Control: the commands are one byte longer.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

MTU = int(os.environ.get("MTU", 1500))


def command_of(size, key):
    def length(words):
        return len(f"*{len(words)}\r\n" + "".join(f"${len(w)}\r\n{w}\r\n" for w in words))
    return next(words for n in range(size - 60, size) if length(words := ("SET", key, "x" * n)) == size)


def story():
    system("ip", "link", "set", "lo", "mtu", MTU)
    fleet, client = small_cluster(4, nodes=5)
    sizes = [n * (MTU - 52) + CONTROL for n in (1, 2, 7)]
    commands = [command_of(size, f"cart:{size}") for size in sizes]
    for command in commands:
        need(client.insist(*command) == "OK", "the first SET failed")
    replies, nodes = {size: [] for size in sizes}, fleet.awake()

    def retry(size, command):
        own, end = Client(client.port), time.monotonic() + 30
        while time.monotonic() < end and replies[size][-1:] != ["OK"]:
            replies[size].append(own(*command))
            time.sleep(2)
    threads = [threading.Thread(target=retry, args=pair, daemon=True) for pair in zip(sizes, commands)]
    fleet.freeze(*nodes)
    for t in threads:
        t.start()
    time.sleep(4)
    fleet.wake(*nodes)
    for t in threads:
        t.join()
    need(all(isinstance(r[0], Err) for r in replies.values()), "a SET did not fail in the pause")
    need(all(client(*command) == "OK" for command in commands), "another connection is not served either")
    stuck = {size: f"{len(r)} tries" for size, r in replies.items() if r[-1] != "OK"}
    expect(not stuck, f"25 s after the pause, while another connection is served, commands of these sizes still fail: {stuck}; {replies[sizes[0]][-1]}")
    return f"tries by size: { {size: len(r) for size, r in replies.items()} }"


check(story, private=True)
