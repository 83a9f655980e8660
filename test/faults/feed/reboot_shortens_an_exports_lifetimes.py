#!/usr/bin/env python3
"""A cluster is exported to a Valkey. Its cell reboots, and is down for about 7 s. Every wall clock is right, and no time daemon runs.
A client then starts a session, and the feed is ended at once. The running export reaches that end before `export --cut-over` takes over.

Right: the session has about the same lifetime in the server. CONTROL=1 stops the nodes with no reboot.
"""
from feeds import *


def story():
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet, client = small_cluster(2)
    feed, nodes, server = Feed(fleet), fleet.awake(), Valkey(settings="appendonly no\n")
    feed.ship()
    feed.await_base()
    words = "export", "--seed", fleet.addresses(nodes), "--follow", f"redis://127.0.0.1:{server.port}"
    fleet.start("export", *words)
    need(within(30, lambda: "lag" in log_of(fleet, "export")), "the export does not follow")
    fleet.send(signal.SIGUSR1, *nodes)
    need(within(20, lambda: not any(map(fleet.running, nodes))), "the nodes do not stop")
    if not CONTROL:
        reboot()
    time.sleep(5)
    for name in nodes:
        fleet.restart(name)
    need(client.insist("SET", "session", 1, "EX", 1000, seconds=30) == "OK", "the write failed")
    sent = time.monotonic()
    need(within(30, lambda: fleet.command("backup", "--to", feed.place, "--cut-over").returncode == 0), "the feed does not end")
    need(within(20, lambda: not fleet.running("export")), "the export does not end")
    need((done := fleet.spotkv(*words, "--cut-over", "--from", feed.place)).returncode == 0, done.stderr)
    short = 1000 - server("PTTL", "session") / 1000 - (time.monotonic() - sent)
    expect(short < 1, f"the session's lifetime is {short:.1f} s short in the server")
    return f"its lifetime differs by {short:.2f} s"


check(story, private=True)
