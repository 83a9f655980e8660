#!/usr/bin/env python3
"""A client connects to a gateway with a password, and takes a second to send it. Meanwhile other connections that send nothing fill the gateway.

Right: the client can log in.
Control: it logs in before the others come.
"""
from lib import *

PASSWORD = "a-password-for-this-check"


def story():
    fleet, _ = small_cluster(4)
    port = fleet.gateway("--max-clients", 50, SPOTKV_PASSWORD=PASSWORD).port
    slow = socket.create_connection(("127.0.0.1", port), 10)

    def log_in():
        try:
            slow.sendall(f"AUTH {PASSWORD}\r\n".encode())
            return slow.recv(100)
        except OSError as error:
            return error
    need(not CONTROL or log_in() == b"+OK\r\n", "it could not log in")
    flood = [socket.create_connection(("127.0.0.1", port), 10) for _ in range(100)]
    time.sleep(1)
    reply = log_in()
    expect(reply == b"+OK\r\n", f"beside {len(flood)} silent connections, AUTH got {reply!r}")
    return "it logged in"


check(story)
