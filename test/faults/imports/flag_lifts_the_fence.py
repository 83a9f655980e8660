#!/usr/bin/env python3
"""A source has a lasting, writable file of settings, and `--min-replicas-to-write 0` among the flags of its service.
It is cut over, without --retired. Later it restarts, with the same file and flags.

Right: the fence "outlasts a restart" (docs/migration.md), or the cut-over refuses.
CONTROL=1 leaves that flag out.
"""
from following import Follower, Server
from lib import *


def story():
    fleet, client = small_cluster(4, memory_mb=128)
    source = Server(fleet, *([] if CONTROL else ["--min-replicas-to-write", 0]))
    source.ask("SET", "order:1", "placed")
    follower = Follower(fleet, "--follow", source.url).start()
    follower.catch_up()
    if (done := follower.beside("--cut-over")).returncode != 0:
        need("--retired" in done.stderr, done.stderr)
        return "the cut-over refuses"
    source.kill()
    fleet.processes["source"] = again = subprocess.Popen(source.process.args, cwd=source.dir)
    again.ends_by = signal.SIGKILL
    with fleet:
        need(within(30, lambda: source.ask("PING") == "PONG"), "the source did not start")
        reply = source.ask("SET", "order:1", "paid")
        expect(reply != "OK", f"after the cut-over the source confirms a write, and the cluster has {client('GET', 'order:1')}")
    return f"the source says {reply}"


check(story)
