#!/usr/bin/env python3
"""A patient connection sends a MULTI of under 4,096 words, as pipeline() does. Its writes go through whole collections:
it copies each of 600 hashes, or of 1,000 sets, within its tag. There is no fault.

Right: it is answered, as it is within a second or two on any other connection. The control names another key."""
from lib import *

PATIENCE = 30
CASES = {
    "COPY": (600, "for i=1,250 do redis.call('hset',KEYS[1],'f'..i,string.rep('v',20)) end", lambda k: ("COPY", k, f"{{{k}}}old")),
    "SUNIONSTORE": (1000, "for i=1,200 do redis.call('sadd',KEYS[1],'member'..i) end", lambda k: ("SUNIONSTORE", f"{{{k}}}old", k)),
}


def play(count, fill, command):
    fleet, client = small_cluster(64)
    with fleet:
        def processor_seconds():
            return sum(sum(map(int, open(f"/proc/{p.pid}/stat").read().split()[13:15])) for p in fleet.processes.values()) / os.sysconf("SC_CLK_TCK")

        def send(name, prefix):
            keys = [f"{prefix}:{i}" for i in range(count)]
            for at in range(0, count, 10):
                need(within(20, lambda: set(client.pipeline([("EVAL", fill, 1, k) for k in keys[at:at + 10]])) == {None}), "the keys could not be filled")
            own = Client(client.port, timeout=PATIENCE, patient=True)
            own.pipeline([("CLIENT", "SETNAME", "patient" if name.startswith("rq:") else "plain"), ("EXISTS", name)])
            with Load(client.port, [("EXPIRE", keys[5], 9999)]) as other:
                began, used = time.monotonic(), processor_seconds()
                reply = own.pipeline([("MULTI",), *map(command, keys), ("EXEC",)])[-1]
                took, used = time.monotonic() - began, processor_seconds() - used
            return reply, f"{took:.1f} s and {used:.1f} s of processor time, while another client's write took up to {other.longest():.1f} s"
        reply, how = send("shop:open", "a")
        need(isinstance(reply, list), f"on a plain connection EXEC gave {reply!r:.80}")
        say("on a plain connection it took", how)
        reply, how = send("shop:open" if CONTROL else "rq:queue:default", "b")
        expect(isinstance(reply, list), f"EXEC gave {reply!r:.80} after {how}")
        return f"it took {how}"


check(lambda: every_case({name: lambda case=case: play(*case) for name, case in CASES.items()}))
