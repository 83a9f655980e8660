#!/usr/bin/env python3
"""An operator first follows the wrong server, and a cut-over is killed while it opens the shards. It needs valkey-server.

Right: no command reports success for a source whose writes the cluster lacks."""
import sys

sys.dont_write_bytecode = True
from following import Follower, Server
from lib import check, every_case, expect, need, small_cluster, within

PROBES = [("DEL", f"probe{i}") for i in range(100)]


def following(key):
    fleet.command("import", "--abandon")
    need(client.insist("FLUSHALL") == "OK", "the cluster could not be emptied")
    source = Server(fleet)
    source.ask("SET", key, 1)
    follower = Follower(fleet, "--follow", source.url).start()
    follower.catch_up()
    return source, follower


def other_source():
    _, mistaken = following("staging")
    meant = Server(fleet)
    meant.ask("SET", "production", 1)
    follower = Follower(fleet, "--follow", meant.url)
    for step in ("--compare", "--cut-over"):
        expect((done := follower.beside(step)).returncode, f"{step} of a server that was never copied says: {done.stdout}")
    mistaken.kill()
    follower.start().expect_end(1, "--afresh")
    follower.start("--afresh").catch_up()
    expect((done := fleet.command("import", "--follow", f"redis://localhost:{meant.port}", "--compare")).returncode == 0, done.stderr)
    follower.cut_over()
    expect(client("MGET", "staging", "production") == [None, b"1"], "the cluster has the wrong server's keys")
    return "refused"


def killed_while_opening():
    for _ in range(5):
        source, follower = following("before")
        cut = Follower(fleet, *follower.flags).start("--cut-over", "--parallel", 1)
        within(30, lambda: 0 in client.pipeline(PROBES), pause=0)
        cut.kill()
        if set(client.pipeline(PROBES)) != {0}:
            return source, follower
    need(False, "no cut-over was killed in time")


def run_again():
    killed_while_opening()[1].cut_over()
    expect(client("INCR", "before") == 2, "the cluster did not open")
    return "finished"


def source_reopened():
    source, follower = killed_while_opening()
    need(source.ask.pipeline([("CONFIG", "SET", "min-replicas-to-write", 0), ("SET", "after", 1)]) == ["OK", "OK"], "the source takes no write")
    done = follower.beside("--cut-over")
    expect(done.returncode or client("GET", "after"), f"an acknowledged write is lost, and the cut-over says: {done.stdout}")
    return "refused"


def story():
    global fleet, client
    fleet, _ = small_cluster(128, memory_mb=512)
    client = fleet.gateway("--allow-flush")
    return every_case({case.__name__: case for case in (other_source, run_again, source_reopened)})


check(story)
