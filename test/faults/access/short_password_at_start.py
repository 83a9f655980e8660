#!/usr/bin/env python3
"""A gateway on loopback has a password of seven characters. A second line is added for a rotation, and the gateway is restarted.

Right: it starts, and takes both. The short one may instead be refused alone.
Control: the old password has 14 characters.
"""
from lib import *

OLD, NEW = "Zk4pQ9w" * (2 if CONTROL else 1), "Qm7vXr2LpT9sKd4WzN8cHy3BfJ6uAe5G"


def story():
    fleet, _ = small_cluster(1, nodes=5)

    def takes(*passwords):
        with open(fleet.path("password"), "w") as file:
            file.write(password_file(passwords))
        client = fleet.gateway("--password-file", fleet.path("password"))
        return all(client("AUTH", password) == "OK" for password in passwords)

    if not takes(OLD):
        need(not fleet.running("gateway"), "the password does not work alone")
        return "refused alone"
    both = takes(OLD, NEW)
    with open(fleet.path("gateway.log")) as log:
        expect(both, f"the password works alone, and beside another the gateway says: {log.read().splitlines()[-1]}")
    return "the gateway starts, and takes both"


check(story)
