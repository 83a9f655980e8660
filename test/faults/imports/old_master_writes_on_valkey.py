#!/usr/bin/env python3
"""A Valkey hands its data over to another with FAILOVER, which is its own cut-over, and saves that with CONFIG REWRITE.
Later it restarts, with a file of settings that is made anew, or with a flag that overrides the saved setting.

Right: it confirms writes that its successor never sees, as the old server may after `spotkv import --cut-over`.
Control: it restarts with the saved file and no flag, and refuses them."""
from lib import *
from valkeys import Valkey


def restarted(new_file=False, flags=()):
    old = Valkey("--repl-diskless-sync-delay", 0)
    successor = Valkey("--replicaof", "127.0.0.1", old.port)
    old("SET", "order", "placed")
    need(within(20, lambda: b"state=online" in old("INFO", "replication") and successor("GET", "order")), "the successor has no copy")
    need(old("FAILOVER") == "OK", "FAILOVER was refused")
    need(within(20, lambda: successor("ROLE")[0] == b"master"), "the successor did not take over")
    need(old("CONFIG", "REWRITE") == "OK", "the settings were not saved")
    old.kill()
    if new_file and not CONTROL:
        old.write_settings("")
    old.start(*(() if CONTROL else flags))
    reply = old("SET", "order", "paid")
    finding = f"the old server says {reply:.8}, and its successor has {successor('GET', 'order')}"
    expect((reply == "OK") != CONTROL, finding)
    return finding


check(lambda: every_case({
    "a new file": lambda: restarted(new_file=True),
    "a flag": lambda: restarted(flags=("--replicaof", "no", "one")),
}))
