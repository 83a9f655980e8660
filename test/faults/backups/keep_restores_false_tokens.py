#!/usr/bin/env python3
"""`restore --existing keep` writes a token, though it leaves out the write that the token vouches for.

A counter is 100, and `ONCE t INCRBY 500` is in the backup. The target still has the counter at 100. The client then sends its request there.
Right: the reply agrees with what a read then gives, or says that it is in doubt and changes nothing.
Control (CONTROL=1): the target lacks the counter, so the restore writes both.
"""
from lib import *

control = CONTROL


def story():
    (source, client), (target, restored) = small_cluster(2), small_cluster(2)
    order = "ONCE", "order-1", "INCRBY", "credit", 500
    for each in [client] if control else [client, restored]:
        save(each, {"credit": b"100"})
    need(client.insist(*order) == 600, "the order was not applied")
    for done in source.command("backup", "--to", source.path("b")), target.command("restore", "--from", source.path("b"), "--existing", "keep"):
        need(done.returncode == 0, done.stderr)
    reply, value = restored.insist(*order), restored.insist("GET", "credit")
    if not CONTROL and "a restore may have undone it" in str(reply):
        expect(value == b"100", f"the repeat was refused, and yet the counter is {value}")
        return "the repeat is told of the doubt, and changes nothing"
    need(not isinstance(reply, Err) and not isinstance(value, Err), f"the target answers {reply} and {value}")
    expect(reply == int(value), f"ONCE INCRBY was confirmed with {reply}, and the next GET gives {int(value)}")
    return f"the reply and the counter are both {reply}"


check(story)
