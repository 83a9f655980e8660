#!/usr/bin/env python3
"""Clients WATCH a key each and read it. Its shard loses every copy, and `recover` recreates it. Another client writes the keys anew.
Then the first clients send their MULTI and EXEC, on the connections that they have kept.

Right: EXEC replies nil if a watched key has changed (docs/commands.md). CONTROL=1 brings the machines back instead.
"""
from lib import *


def story():
    fleet = Fleet(memory_mb=128)
    fleet.spot(range(10))
    fleet.found(1, "--no-standbys")
    client, keys = fleet.gateway(), [f"stock:{i}" for i in range(150)]
    save(client, dict.fromkeys(keys, "old"))
    watchers = {key: Client(client.port) for key in keys}
    for key, watcher in watchers.items():
        need(watcher.pipeline([("WATCH", key), ("GET", key)]) == ["OK", b"old"], "a WATCH failed")
    fleet.kill(*(doomed := fleet.voters(keys[0])))
    time.sleep(5)
    if CONTROL:
        for name in doomed:
            fleet.restart(name)
    else:
        need((done := fleet.command("recover", "--all-silent", "--accept-data-loss")).returncode == 0, done.stderr)
    need(within(60, fleet.healthy), fleet.health())
    save(client, dict.fromkeys(keys[::2], "new"))  # every second one, so that the new log meets the old one at some key
    passed = [key for key in keys[::2] if isinstance(watchers[key].pipeline([("MULTI",), ("SET", key, "from old"), ("EXEC",)])[-1], list)]
    expect(not passed, f"EXEC applied over the later write of {passed}")
    return "every EXEC was refused"


check(story)
