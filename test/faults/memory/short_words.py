#!/usr/bin/env python3
"""1,500 clients of a gateway with --memory-mb 256 send commands of many empty words, each of which takes six bytes.

- unfinished: each sends a command of 60,000 words, but for the last.
- finished: each sends three commands of 10,000 words.

Right: the gateway never has more than 1.25 times its budget resident.
Control: there are 50 clients.
"""
import resource
import sys

sys.dont_write_bytecode = True
from lib import *

MEMORY_MB, EMPTY = 256, b"$0\r\n\r\n"


def story():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    fleet, _ = small_cluster(4, nodes=5)

    def case(data):
        port = fleet.gateway("--memory-mb", MEMORY_MB).port
        clients = [socket.create_connection(("127.0.0.1", port)) for _ in range(50 if CONTROL else 1500)]
        for client in clients:
            client.setblocking(False)
            try:
                client.send(data)
            except OSError:
                pass  # the gateway may drop those that hold too much
        time.sleep(4)
        peak = int(fleet._fact("gateway", "VmHWM")) // 1024
        for client in clients:
            client.close()
        expect(0 < peak <= 1.25 * MEMORY_MB, finding := f"the gateway had {peak} MiB at the peak")
        return finding
    return every_case({"unfinished": lambda: case(b"*60001\r\n$4\r\nMGET\r\n" + EMPTY * 59_999),
                       "finished": lambda: case(3 * (b"*10001\r\n$6\r\nEXISTS\r\n" + EMPTY * 10_000))})


check(story)
