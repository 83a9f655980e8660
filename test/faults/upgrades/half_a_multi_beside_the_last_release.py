#!/usr/bin/env python3
"""Two stages of the documented upgrade from the last release (LAST_SPOTKV), with no fault. An order is marked paid in one MULTI with a second write.

new command:  one node has been upgraded and has a new gateway. The second write is a SETBIT, which the last release lacks and refuses whole.
old gateway:  every node has been upgraded, and the gateway has not. The second write is an XADD to a full outbox in another shard.

Right: the order is paid exactly if the second write has applied.
Control: all nodes and the gateway run this release.
"""
import lib
from lib import *

THIS, LAST = lib._binary, shutil.which(os.environ.get("LAST_SPOTKV", ""))
CATCHING = "redis.call('SET', KEYS[1], 'paid') redis.pcall('XADD', KEYS[2], '*', 'event', ARGV[1])"


def gateway(fleet, program):
    lib._binary = THIS if CONTROL else program
    client = fleet.gateway()
    lib._binary = THIS
    need(client.insist("GET", "nothing") is None, "the gateway does not serve")
    return client


def upgrade(fleet, names):
    for name in names:
        fleet.send(signal.SIGUSR1, name)
        fleet.processes[name].wait(30)
        fleet.seeds = fleet.addresses(fleet.awake())
        fleet.restart(name)
        need(fleet.command("wait", "--machine", name, "--steady", "1s").returncode == 0, f"{name} did not come back")


def story():
    need(LAST, "LAST_SPOTKV must name the last release")
    lib._binary = THIS if CONTROL else LAST
    fleet, _ = small_cluster(8, memory_mb=1024)
    lib._binary = THIS
    names = fleet.awake()

    def new_command():
        upgrade(fleet, names[:1])
        client, torn = gateway(fleet, THIS), []
        for i in range(20):
            order, flags = f"{{{i}}}order", f"{{{i}}}flags"
            reply = client.pipeline([("MULTI",), ("SET", order, "paid"), ("SETBIT", flags, 7, 1), ("EXEC",)])[-1]
            if (client.insist("GET", order) == b"paid") != (client.insist("EXISTS", flags) == 1):
                torn.append(reply)
        finding = f"{len(torn)} of 20 transactions applied in part {torn[:1]}"
        expect(not torn, finding)
        return finding

    def old_gateway():
        upgrade(fleet, names[1:])
        client = gateway(fleet, LAST)
        need(within(30, lambda: format_of(client) >= 8 or not CONTROL), "the format did not rise")
        time.sleep(5)
        for size in 1_000_000, 30_000, 1000:
            while not isinstance(reply := client("XADD", "outbox", "*", "event", "x" * size), Err) or not reply.startswith("ERR"):
                need(not str(reply).startswith("LOST"), reply)
        home = fleet.locate("outbox")["shard"]
        far = (key for i in range(200) if fleet.locate(key := f"order:{i}")["shard"] != home)
        event, torn = ("XADD", "outbox", "*", "event", "x" * 1000), []
        forms = {"a plain MULTI": lambda order: [("MULTI",), ("SET", order, "paid"), event, ("EXEC",)],
                 "a MULTI with a RENAME across tags": lambda order: [("SET", "draft", "paid"), ("MULTI",), ("RENAME", "draft", order), event, ("EXEC",)],
                 "a script with redis.pcall": lambda order: [("EVAL", CATCHING, 2, order, "outbox", "x" * 1000)]}
        for form, commands in forms.items():
            order, before = next(far), client.insist("XLEN", "outbox")
            reply = client.pipeline(commands(order))[-1]
            state, events = client.insist("GET", order), client.insist("XLEN", "outbox") - before
            if (state == b"paid") != (events == 1):
                torn.append(f"after {form} the order is {state} with {events} events ({reply!r:.50})")
        expect(not torn, ", and ".join(torn))
        return "each applied whole or not at all"
    return every_case({"new command": new_command, "old gateway": old_gateway})


check(story)
