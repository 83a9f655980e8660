#!/usr/bin/env python3
"""A Valkey stands still. A busy connection has a command waiting. Another client sends SUBSCRIBE, and a second later the first sends PUBLISH.

Right: Valkey wakes, confirms the subscription, and never delivers that message, as spotkv may after a change of leader.
Control: Valkey does not stand still, and delivers it."""
from lib import *
from valkeys import Valkey


def story():
    publisher = Valkey()
    subscriber = Client(publisher.port)
    subscriber("PING")
    time.sleep(0.2)
    if not CONTROL:
        publisher.freeze()
    for client, command in (publisher, b"SET result done"), (subscriber, b"SUBSCRIBE result"), (publisher, b"PUBLISH result done"):
        client.socket.sendall(command + b"\r\n")
        time.sleep(1)
    publisher.wake()
    need(subscriber._read()[0] == b"subscribe", "SUBSCRIBE failed")
    Client(publisher.port)("PUBLISH", "result", "later")
    first = subscriber._read()[-1]
    finding = f"the subscriber's first message is {first}"
    expect(first == (b"done" if CONTROL else b"later"), finding)
    return finding


check(story)
