#!/usr/bin/env python3
"""A cluster follows a Valkey. One shard loses all its machines, and the operator runs `recover --accept-data-loss`. Needs valkey-server.

Right: nobody has cut over or abandoned, so the follower does not exit with 0 and say so, and gateways go on answering READONLY.
A follower that is started again, and shows no lag, has all the source's keys. CONTROL=1 kills only two of that shard's voters.
"""
from following import Follower, Server
from lib import *

CONTROL = CONTROL or os.environ.get("CONTROL") == "1"


def story():
    fleet = Fleet(memory_mb=128)
    fleet.spot(range(9))
    fleet.found(12, "--no-standbys")
    client, source, keys = fleet.gateway(), Server(fleet), [f"cart:{i}" for i in range(1200)]
    source.ask.pipeline([("SET", key, "tea") for key in keys])
    follower = Follower(fleet, "--follow", source.url).start()
    follower.catch_up()
    need((done := follower.beside("--compare")).returncode == 0, done.stderr)
    voters = {fleet.locate(key)["shard"]: set(fleet.voters(key)) for key in fleet.key_of_each_shard(12)}
    doomed = sorted(next(names for names in voters.values() if names != voters[0]))
    fleet.kill(*doomed[:2 if CONTROL else 5])
    time.sleep(5)
    fleet.seeds = fleet.addresses(fleet.awake())
    fleet.spot(range(20, 25))
    time.sleep(3)
    need((done := fleet.command("recover", "--all-silent", "--accept-data-loss")).returncode == 0, done.stderr)
    need(within(40, fleet.healthy), fleet.health())

    def follower_stays():
        source.ask.pipeline([("SET", f"later:{i}", 1) for i in range(200)])
        within(5, lambda: not fleet.running(follower.name))
        expect(fleet.processes[follower.name].poll() != 0, f"the follower exited with 0: {follower.said().splitlines()[-1]}")
        return "it did not exit with 0"

    def cluster_stays_shut():
        taken = [i for i in range(100) if client("SET", f"stray:{i}", 1) == "OK"]
        for i in taken:
            client("DEL", f"stray:{i}")
        expect(not taken, f"{len(taken)} of 100 writes through a gateway were confirmed")
        return "every write was refused"

    def resumes_exactly():
        follower.kill()
        before = len(follower.lags())
        follower.start()
        within(30, lambda: min(follower.lags()[before:], default=9) < 1.5 or not fleet.running(follower.name))
        if not fleet.running(follower.name) or follower.beside("--cut-over", "--writes-stopped").returncode:
            need(not CONTROL, follower.said()[-300:])
            return "it was refused"
        missing = client.pipeline([("EXISTS", key) for key in keys]).count(0)
        expect(not missing, f"it showed no lag, the cut-over exited with 0, and {missing} of the source's {len(keys)} carts are missing")
        return "every cart is there"

    return every_case({"shut at once": cluster_stays_shut} | {case.__name__: case for case in (follower_stays, cluster_stays_shut, resumes_exactly)})


check(story)
