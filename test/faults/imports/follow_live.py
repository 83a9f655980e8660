#!/usr/bin/env python3
"""Follows a busy Valkey through kills of the follower, splits, a failover of the source and a wave, and cuts over under load.

Right: nothing is copied twice, every digest matches, and a client finds neither side taking writes for under 5 s.
RATE (5000) is the writes a second beside those of every other kind. It needs valkey-server and valkey-benchmark."""
import os
import signal
import subprocess
import threading
import time

import lib
from following import Follower, Server, Writer, expect_same
from lib import Client, Fleet, check, expect, need, say, within

RATE = int(os.environ.get("RATE", 5000))


def load(server):
    """Counters, of which some are hot, and sessions."""
    processes = []
    for share, keys, command in ((0.4, 30000, "INCR n:__rand_int__"), (0.2, 50, "HINCRBY hot:__rand_int__ __rand_int__ 1"),
                                 (0.4, 50000, f"SET session:__rand_int__ __rand_int__{'s' * 200} EX 3600")):
        words = f"valkey-benchmark -h 127.0.0.1 -p {server.port} -c 4 -P 20 -n 2000000000 -r {keys} --rps {int(share * RATE)} {command}"
        processes.append(subprocess.Popen(words.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        processes[-1].ends_by = signal.SIGKILL
    lib._processes.extend(processes)
    return processes


def writes(server):
    return int(server.info("rdb_changes_since_last_save")), time.monotonic()


def rate(server, before):
    now = writes(server)
    return round((now[0] - before[0]) / (now[1] - before[1]))


def story():
    fleet = Fleet("--term-notice", "20s", memory_mb=1024)
    fleet.spot(range(1, 9))
    fleet.found(8, "--split-mb", 1)
    client = fleet.gateway()
    old = Server(fleet)
    new = Server(fleet, "--replicaof", "127.0.0.1", old.port)
    new.await_master()
    old.ask.pipeline([("RPUSH", "long", *range(i, i + 1000)) for i in range(20)])
    loads, writer, before = load(old), Writer(old), writes(old)
    follower = Follower(fleet, "--follow", old.url).start()
    follower.catch_up()
    for words in (("SET", "intruder", 1), ("MSET", "a", 1, "b", 2, "c", 3), ("RENAME", "long", "other")):
        expect(str(reply := client(*words)).startswith("READONLY"), f"{words[0]} got {reply} while the cluster followed")

    for down in (0, 3, 0.3):  # carts would expire in the second
        follower.kill()
        time.sleep(down)
        follower.start().catch_up()
    rates = [rate(old, before)]
    say("resumed three times")

    need(old.ask("FAILOVER") == "OK" and within(30, lambda: new.info("role") == "master", 0.05), "the source did not fail over")
    lib._end(loads)
    load(new)
    writer.client, before = Client(new.port), writes(new)
    old.kill()
    follower.catch_up()
    say("followed the failover")

    fleet.send(signal.SIGTERM, "n2", "n3")
    fleet.kill("n4")
    fleet.spot(range(9, 11))
    within(20, lambda: not fleet.running("n2") and not fleet.running("n3"))
    fleet.kill("n2", "n3")
    follower.catch_up()
    say("went through the wave")
    expect("copied again" not in follower.said(), f"it started over: {follower.said()}")
    rates.append(rate(new, before))

    opened = []

    def knock(door=Client(client.port)):
        within(150, lambda: door("DEL", *(f"absent{i}" for i in range(200))) == 0, 0.05)
        opened.append(time.monotonic())
    (knocking := threading.Thread(target=knock, daemon=True)).start()
    say(follower.cut_over("--retired", f"127.0.0.1:{old.port}"))
    knocking.join()
    expect(str(reply := new.ask("SET", "late", 1)).startswith("NOREPLICAS"), f"the source answers a late write with {reply}")
    writer.stop()
    expect(0 < (stop := opened[0] - writer.taken_at) < 5, f"writes stopped for {stop:.2f} s")
    keys, shards, lags = expect_same(fleet, [new]), fleet.status()["shards"]["total"], sorted(follower.lags())
    need(shards > 8, "no shard split")
    return (f"at {rates} writes a second the lag had a median of {lags[len(lags) // 2]} s and reached {lags[-1]} s, "
            f"8 shards became {shards}, writes stopped for {stop:.2f} s, and all {keys} keys match")


check(story)
