#!/usr/bin/env python3
"""A patient connection sends a MULTI with one HSET for each of many hashes, as pipeline() does. There is no fault.

Right: it is answered, as it is within a second on any other connection, and meanwhile nobody else's write to one of the hashes takes a second.
The control names another key. CARTS sets the number of hashes."""
from lib import *

CARTS, PATIENCE = int(os.environ.get("CARTS", 12000)), 40


def processor_seconds(fleet):
    return sum(sum(map(int, open(f"/proc/{p.pid}/stat").read().split()[13:15])) for p in fleet.processes.values()) / os.sysconf("SC_CLK_TCK")


def story():
    fleet, client = small_cluster(64)
    fill = "for i=1,150 do redis.call('hset',KEYS[1],'f'..i,'value') end return 1"
    for first in range(0, CARTS, 100):
        commands = [("EVAL", fill, 1, f"cart:{i}") for i in range(first, first + 100)]
        need(within(20, lambda: set(client.pipeline(commands)) == {1}), "the hashes could not be filled")

    def send(name, value):
        own = Client(client.port, timeout=PATIENCE, patient=True)
        own.pipeline([("CLIENT", "SETNAME", "patient" if name.startswith("rq:") else "plain"), ("EXISTS", name)])
        with Load(client.port, [("HSET", "cart:5", "other", 1)]) as other:
            began, used = time.monotonic(), processor_seconds(fleet)
            reply = own.pipeline([("MULTI",), *[("HSET", f"cart:{i}", "f1", value) for i in range(CARTS)], ("EXEC",)])[-1]
            took, used = time.monotonic() - began, processor_seconds(fleet) - used
        return reply, f"{took:.1f} s and {used:.1f} s of processor time, while another client's HSET took up to {other.longest():.1f} s"

    reply, how = send("shop:open", "first")
    need(reply == [0] * CARTS, f"on a plain connection EXEC gave {reply!r:.80}")
    say("on a plain connection it took", how)
    reply, how = send("shop:open" if CONTROL else "rq:queue:default", "second")
    expect(reply == [0] * CARTS, f"EXEC gave {reply!r:.80} after {how}. The field reads {client.insist('HGET', 'cart:7', 'f1')}")
    return f"it took {how}"


check(story)
