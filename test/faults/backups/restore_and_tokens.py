#!/usr/bin/env python3
"""A restore parts tokens from their keys.

`match`: an order is applied with ONCE, and backed up. `restore --match 'credit:*'` brings its key into an empty cluster. The client resends.
`overwrite`: an order is applied after the backup. `restore --existing overwrite` rolls its key back. The client resends.
`transaction`: the same, for a MULTI across shards.
Right: after the resend's reply, the key has the order exactly once. Or the reply says that it is in doubt, and nothing changes.
CONTROL=1 restores the whole backup into an empty cluster in the first two cases, and nothing in the third.
"""
from lib import *

ORDER = "ONCE", "order-1", "INCRBY", "credit:7", 500


def restore(fleet, backup, *flags):
    need((done := fleet.command("restore", "--from", backup, *([] if CONTROL else flags))).returncode == 0, done.stderr)


def resend(client, restored):
    reply, credit = client.insist(*ORDER), client.insist("GET", "credit:7")
    if not CONTROL and "a restore may have undone it" in str(reply):
        expect(credit == restored, f"the resend was refused, and yet the key went from {restored} to {credit}")
        return "the resend is told of the doubt, and changes nothing"
    expect((reply, credit) == (600, b"600"), f"the resend gets {reply}, and the key holds {credit.decode()}; both should be 600")
    return "the order is there once"


def match():
    fleet, client = small_cluster(2, nodes=5)
    need(client.insist("SET", "credit:7", 100) == "OK" and client.insist(*ORDER) == 600, "the order was not applied")
    need(fleet.command("backup", "--to", backup := fleet.path("backup")).returncode == 0, "the backup failed")
    fleet.kill(*fleet.processes)
    fleet, client = small_cluster(2, nodes=5)
    restore(fleet, backup, "--match", "credit:*")
    return resend(client, b"600")


def overwrite():
    fleet, client = small_cluster(2, nodes=5)
    save(client, {"credit:7": 100})
    need(fleet.command("backup", "--to", backup := fleet.path("backup")).returncode == 0, "the backup failed")
    need(client.insist(*ORDER) == 600, "the order was not applied")
    if CONTROL:
        fleet.kill(*fleet.processes)
        fleet, client = small_cluster(2, nodes=5)
    restore(fleet, backup, "--existing", "overwrite")
    return resend(client, b"100")


def transaction():
    fleet, client = small_cluster(4, nodes=5)
    keys = list(save(client, {f"credit:{i}": 100 for i in range(8)}))
    need(fleet.command("backup", "--to", backup := fleet.path("backup")).returncode == 0, "the backup failed")
    order = [("MULTI",), ORDER[:2], *[("INCRBY", key, 500) for key in keys], ("EXEC",)]
    need(client.pipeline(order)[-1] == (applied := ["OK"] + [600] * 8), "the order was not applied")
    if not CONTROL:
        restore(fleet, backup, "--existing", "overwrite")
    reply, credits = client.pipeline(order)[-1], set(client.insist("MGET", *keys))
    expect((reply == applied and credits == {b"600"}) or (isinstance(reply, Err) and "a restore may have undone it" in str(reply) and credits == {b"100"}),
           f"the resend gets {reply}, and the keys hold {credits}")
    return "the reply agrees with the keys"


check(lambda: every_case({"match": match, "overwrite": overwrite, "transaction": transaction}))
