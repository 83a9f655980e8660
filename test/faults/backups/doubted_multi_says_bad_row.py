#!/usr/bin/env python3
"""A MULTI with a token is applied and backed up. `restore --existing overwrite` puts the token in doubt. The client repeats its order.

Right: it gets its first reply, or `TOKENUSED This request has run ...`. Any other error says that the order changed nothing.
Control (CONTROL=1): the order is one command with a token.
"""
from lib import CONTROL, Err, check, expect, need, small_cluster

ORDER = [("ONCE", "order-1", "INCRBY", "credit", 500)] if CONTROL else [("MULTI",), ("ONCE", "order-1"), ("INCRBY", "credit", 500), ("EXEC",)]


def story():
    fleet, client = small_cluster(2, nodes=5)
    need(client.insist("SET", "credit", 100) == "OK", "the counter cannot be set")
    first = client.pipeline(ORDER)[-1]
    need(not isinstance(first, Err), f"the order gave {first}")
    for done in fleet.command("backup", "--to", fleet.path("b")), fleet.command("restore", "--from", fleet.path("b"), "--existing", "overwrite"):
        need(done.returncode == 0, done.stderr)
    reply, value = client.pipeline(ORDER)[-1], client.insist("GET", "credit")
    expect(value == b"600" and (reply == first or str(reply).startswith("TOKENUSED")), f"the order gave {first}, the counter is {value}, and the repeat gave {reply}")
    return f"the repeat gave {reply}"


check(story)
