#!/usr/bin/env python3
"""Clients subscribe to a channel and a pattern. The cluster is cut over, so nothing can be published there any more.

Right: their connections end, so that they dial again. Once the cut-over is called off, a new subscriber hears. CONTROL=1 has no cut-over, and they stay.
"""
from feeds import *


def subscribe(port, *words):
    connection = socket.create_connection(("127.0.0.1", port), timeout=10)
    connection.sendall(" ".join(words).encode() + b"\r\n")
    need(b"subscribe" in connection.recv(1000), "the subscription is not confirmed")
    return connection


def ends(connection):
    try:
        return connection.recv(1000)[:1] in (b"", b"-")
    except TimeoutError:
        return False
    except ConnectionError:
        return True


def story():
    fleet, client = small_cluster(2, nodes=5)
    feed = Feed(fleet)
    feed.ship()
    feed.await_base()
    subscribers = subscribe(client.port, "SUBSCRIBE", "orders"), subscribe(client.port, "PSUBSCRIBE", "order*")
    need(CONTROL or (done := fleet.command("backup", "--to", feed.place, "--cut-over")).returncode == 0, "the cut-over failed")
    ended = [ends(connection) for connection in subscribers]
    expect(ended == [not CONTROL] * 2, f"10 s later, these connections have ended: {ended}")
    need(CONTROL or fleet.command("import", "--abandon", "--accept-data-loss").returncode == 0, "--abandon failed")
    again = subscribe(client.port, "SUBSCRIBE", "orders")
    client("PUBLISH", "orders", "paid")
    expect(b"paid" in again.recv(1000), "a new subscriber hears nothing")
    return "the subscribers were cut off just if the cluster was retired"


check(story)
