#!/usr/bin/env python3
"""The users file changes while connections are open.

Right: a subscriber that has lost the right to subscribe is disconnected, and so are the idle connections of a removed user.
Control (CONTROL=1): the subscriber loses its channel too, and the removed user's connections each send a PING.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

PASSWORD = "Qm7vXr2LpT9sKd4WzN8c"


def story():
    fleet, _ = small_cluster(4)

    def users(**rules):
        with open(fleet.path("users.new"), "w") as file:
            file.writelines(f"user {name} on >{PASSWORD} {text}\n" for name, text in {"owner": "~* &* +@all", **rules}.items())
        os.rename(fleet.path("users.new"), fleet.path("users"))

    def log_in(port, name):
        client = Client(port, timeout=3, patient=True)
        return client, client("AUTH", name, PASSWORD)

    def subscriber():
        users(shop="&orders +subscribe +publish")
        port = fleet.gateway("--users-file", fleet.path("users")).port
        listener, _ = log_in(port, "shop")
        need(listener("SUBSCRIBE", "orders") == [b"subscribe", b"orders", 1], "SUBSCRIBE failed")
        users(shop="+publish" if CONTROL else "&orders +publish")
        need(within(10, lambda: "NOPERM" in log_in(port, "shop")[0]("SUBSCRIBE", "orders")), "the file was not reloaded")
        time.sleep(5)
        log_in(port, "owner")[0]("PUBLISH", "orders", "sent after the change")
        try:
            raise Wrong(f"5 s after it lost the right to subscribe, it got {listener._read()}")
        except ConnectionError:
            return "it was disconnected"

    def idle():
        users(old="~* +@all")
        port = fleet.gateway("--users-file", fleet.path("users"), "--max-clients", 20).port
        pool = [log_in(port, "old") for _ in range(20)]
        need(all(reply == "OK" for _, reply in pool), "the pool could not log in")
        users()
        time.sleep(40)  # longer than a client gets to give a password
        for client, _ in pool if CONTROL else []:
            client("PING")
        time.sleep(2)
        reply = log_in(port, "owner")[1]
        expect(reply == "OK", f"40 s after their user was removed, its 20 connections still fill the gateway: {reply}")
        return "they were closed"

    return every_case({"subscriber": subscriber, "idle connections": idle})


check(story)
