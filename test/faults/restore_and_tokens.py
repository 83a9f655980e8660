#!/usr/bin/env python3
"""A restore parts tokens from their keys.

`match`: an order is applied with ONCE, and backed up. `restore --match 'credit:*'` brings its key into an empty cluster. The client resends.
`overwrite`: an order is applied after the backup. `restore --existing overwrite` rolls its key back. The client resends.
Right: after the resend's reply, the key has the order exactly once.
CONTROL=1 restores the whole backup into an empty cluster in both cases.
"""
from lib import *

ORDER = "ONCE", "order-1", "INCRBY", "credit:7", 500


def restore(fleet, backup, *flags):
    need((done := fleet.command("restore", "--from", backup, *([] if CONTROL else flags))).returncode == 0, done.stderr)


def resend(client):
    reply, credit = client.insist(*ORDER), client.insist("GET", "credit:7")
    expect((reply, credit) == (600, b"600"), f"the resend gets {reply}, and the key holds {credit.decode()}; both should be 600")
    return "the order is there once"


def match():
    fleet, client = small_cluster(2, nodes=5)
    need(client.insist("SET", "credit:7", 100) == "OK" and client.insist(*ORDER) == 600, "the order was not applied")
    need(fleet.command("backup", "--to", backup := fleet.path("backup")).returncode == 0, "the backup failed")
    fleet.kill(*fleet.processes)
    fleet, client = small_cluster(2, nodes=5)
    restore(fleet, backup, "--match", "credit:*")
    return resend(client)


def overwrite():
    fleet, client = small_cluster(2, nodes=5)
    save(client, {"credit:7": 100})
    need(fleet.command("backup", "--to", backup := fleet.path("backup")).returncode == 0, "the backup failed")
    need(client.insist(*ORDER) == 600, "the order was not applied")
    if CONTROL:
        fleet.kill(*fleet.processes)
        fleet, client = small_cluster(2, nodes=5)
    restore(fleet, backup, "--existing", "overwrite")
    return resend(client)


check(lambda: every_case({"match": match, "overwrite": overwrite}))
