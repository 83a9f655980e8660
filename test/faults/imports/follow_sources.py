#!/usr/bin/env python3
"""Follows other kinds of source, and ones that do what cannot be followed.

Right: each is copied exactly, or the follower stops and names the cause. It needs valkey-server and openssl."""
import subprocess

from following import Follower, Server, Writer, expect_same
from lib import check, every_case, expect, free_port, need, small_cluster, within


def cluster():
    """Three masters. A slot moves, and then a master dies."""
    servers = [Server(fleet, "--cluster-enabled", "yes", "--cluster-port", free_port(), "--cluster-node-timeout", 3000) for _ in range(4)]
    a, b, c, spare = servers
    for i, (s, slots) in enumerate(((a, (0, 5000)), (b, (5001, 11000)), (c, (11001, 16383)))):
        s.ask.pipeline([("CLUSTER", "SET-CONFIG-EPOCH", i + 1), ("CLUSTER", "ADDSLOTSRANGE", *slots)])
    for s in servers[1:]:
        s.ask("CLUSTER", "MEET", "127.0.0.1", a.port, a.ask("CONFIG", "GET", "cluster-port")[1])
    need(within(30, lambda: all(b"state:ok" in s.ask("CLUSTER", "INFO") for s in servers)), "the source did not form")
    need(spare.ask.insist("CLUSTER", "REPLICATE", a.ask("CLUSTER", "MYID")) == "OK", "no replica")
    spare.await_master()
    writer, follower = Writer(b, tags=True), Follower(fleet, "--follow", a.url).start()
    follower.catch_up()
    for s in (c, b, a):
        s.ask("CLUSTER", "SETSLOT", 11000, "NODE", c.ask("CLUSTER", "MYID"))
    for words in ("resharded", "11000"):
        follower.expect_end(1, words)
    follower.start("--afresh").catch_up()
    a.kill()
    need(within(40, lambda: spare.info("role") == "master"), "the source did not fail over")
    follower.catch_up()
    follower.cut_over("--retired", f"127.0.0.1:{a.port}")
    writer.stop()
    return f"{expect_same(fleet, [spare, b, c])} keys match"


def lossy_failover():
    """The cluster has writes that the promoted replica never got, and the follower is down meanwhile."""
    old = Server(fleet, "--repl-diskless-sync", "no")
    new = Server(fleet, "--replicaof", "127.0.0.1", old.port)
    new.await_master()
    writer, follower = Writer(old), Follower(fleet, "--follow", old.url).start()
    follower.catch_up()
    new.ask("REPLICAOF", "NO", "ONE")
    old.ask("SET", "never replicated", 1)
    expect(within(20, lambda: client("GET", "never replicated")), "the follower left a master that still was one")
    expect("are masters" in (done := follower.beside("--cut-over")).stderr, f"a cut-over beside two masters says {done.stdout} {done.stderr}")
    follower.kill()
    old.kill()
    writer.stop()
    writer = Writer(new)
    follower.start().expect_end(1, "nothing shows that")
    follower = Follower(fleet, "--follow", new.url).start()
    follower.catch_up()
    expect("--retired" in (done := follower.beside("--cut-over")).stderr, f"a cut-over beside a silent old master says {done.stdout}")
    follower.cut_over("--retired", f"127.0.0.1:{old.port}")
    writer.stop()
    return f"{expect_same(fleet, [new])} keys match"


def guarded():
    """TLS with a client's certificate, and a user who may neither PSYNC nor CONFIG."""
    cert, key, secret, port = fleet.path("cert"), fleet.path("key"), fleet.path("password"), free_port()
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=source", "-addext", "subjectAltName=IP:127.0.0.1",
                    "-keyout", key, "-out", cert], check=True, capture_output=True)
    with open(secret, "w") as file:
        file.write("sesame\n")
    source = Server(fleet, "--tls-port", port, "--tls-cert-file", cert, "--tls-key-file", key, "--tls-ca-cert-file", cert, "--notify-keyspace-events", "EA")
    source.ask("ACL", "SETUSER", "mover", "on", ">sesame", "~*", "&*", "+@all", "-psync", "-config")
    flags = ("--follow", f"rediss://mover@127.0.0.1:{port}", "--source-ca", cert, "--source-cert", cert, "--source-key", key)
    stranger = Follower(fleet, *flags, SPOTKV_SOURCE_PASSWORD="sesame?").start()
    stranger.expect_end(1, "refuses the user and password")
    writer, follower = Writer(source, groups=False), Follower(fleet, *flags, "--source-password-file", secret).start()
    follower.expect_end(1, "--events")
    follower.start("--events").catch_up()
    source.ask.pipeline([("CLIENT", "KILL", "TYPE", "pubsub"), ("DEL", *source.ask("KEYS", "*"))])
    follower.catch_up()
    expect("still takes writes" in (done := follower.beside("--cut-over", "--writes-stopped")).stderr, f"a cut-over beside a writer says {done.stdout}")
    writer.stop()
    expect((done := follower.beside("--compare")).returncode == 0, f"the comparison says {done.stderr}")
    expect("--writes-stopped" in (done := follower.beside("--cut-over")).stderr, f"a cut-over without CONFIG says {done.stderr}")
    source.ask("SET", "last", 1)
    follower.cut_over("--writes-stopped")
    expect("sesame" not in stranger.said() + follower.said(), "the password was printed")
    return f"{expect_same(fleet, [source])} keys match"


def refusals():
    """Keys that differ, a second follower, a flush, a command that spotkv lacks, and giving up."""
    source = Server(fleet)
    source.ask.pipeline([("SET", "kept", 1), *(("HSET", "huge", i, "v" * 1_000_000) for i in range(25))])
    follower = Follower(fleet, "--follow", source.url).start()
    follower.catch_up()
    expect("1 are too large" in (done := follower.beside("--compare")).stdout, f"the comparison says {done.stdout} {done.stderr}")
    source.ask("DEBUG", "POPULATE", 1, "unsent")  # of which no replica hears
    expect('"unsent:0"' in (done := follower.beside("--cut-over")).stderr, f"a cut-over with a missing key says {done.stdout} {done.stderr}")
    expect(source.ask("DEL", "unsent:0", "huge") == 2, "the source refuses writes after a comparison")

    writer = Writer(source)
    second = Follower(fleet, "--follow", source.url).start()
    follower.expect_end(1, "another follower has taken over")
    second.catch_up()
    source.ask.pipeline([("FLUSHALL",), ("SET", "kept", 2)])
    second.catch_up()
    expect((done := second.beside("--compare")).returncode == 0, f"after a flush the comparison says {done.stderr}")
    writer.stop()
    source.ask("SWAPDB", 1, 2)
    second.expect_end(1, '"SWAPDB" "1"')
    expect(str(client("SET", "kept", 3)).startswith("READONLY"), "the cluster opened by itself")
    expect(fleet.command("import", "--abandon").returncode == 0 and client("INCR", "kept") == 3, "the cluster did not open with its keys")
    Follower(fleet, "--follow", source.url).start().expect_end(1, "needs an empty one")
    expect(client("INCR", "kept") == 4, "a follow that was refused shut the cluster")
    return "each was named"


def story():
    global fleet, client
    fleet, _ = small_cluster(16, memory_mb=1024)
    client = fleet.gateway("--allow-flush")

    def emptied(case):
        def play():
            fleet.command("import", "--abandon")
            need(client.insist("FLUSHALL") == "OK", "the cluster could not be emptied")
            return case()
        return play
    return every_case({case.__name__: emptied(case) for case in (cluster, lossy_failover, guarded, refusals)})


check(story)
