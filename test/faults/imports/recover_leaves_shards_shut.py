#!/usr/bin/env python3
"""`recover --accept-data-loss` on a cluster that follows a Valkey, or once did. Needs valkey-server.

`after_the_cut_over`: one voter is down during the cut-over. The application writes, and that shard's four other voters are lost.
The voter returns, and the shard is rebuilt from it.
`home_is_lost`: during the follow, the first shard loses all its machines, and is recreated.
Right: the cluster takes writes again, at the latest after --abandon, --cut-over, --afresh or FLUSHALL.
CONTROL=1 has the voter go down just after the cut-over, and loses another shard than the first.
"""
from following import Follower, Server
from lib import *

CONTROL = CONTROL or os.environ.get("CONTROL") == "1"
CARTS = [f"cart:{i}" for i in range(240)]


def following():
    fleet = Fleet(memory_mb=128)
    fleet.spot(range(9))
    fleet.found(12, "--no-standbys")
    client, source = fleet.gateway("--allow-flush"), Server(fleet)
    source.ask.pipeline([("SET", key, "tea") for key in CARTS])
    follower = Follower(fleet, "--follow", source.url).start()
    follower.catch_up()
    return fleet, client, follower, {fleet.locate(key)["shard"]: set(fleet.voters(key)) for key in fleet.key_of_each_shard(12)}


def recover_and_judge(fleet, client, follower):
    time.sleep(5)
    fleet.seeds = fleet.addresses(fleet.awake())
    fleet.spot(range(20, 25))
    time.sleep(3)
    need((done := fleet.command("recover", "--all-silent", "--accept-data-loss")).returncode == 0, done.stderr)
    need(within(40, fleet.healthy), fleet.health())
    follower.kill()

    def refused():
        return sum(client.insist("SET", key, "rice", seconds=0).startswith("READONLY") for key in CARTS)
    for step in ["--abandon"], ["--cut-over", "--writes-stopped"], ["--afresh"]:
        if not refused():
            return "every cart takes a write"
        say(*step, "says:", ((done := follower.beside(*step)).stdout + done.stderr).strip())
    count = refused()
    say("FLUSHALL says:", client("FLUSHALL"))
    expect(not refused(), f"{count} of {len(CARTS)} carts get READONLY, whatever the operator runs, and {fleet.health()}")
    return "every cart takes a write"


def after_the_cut_over():
    fleet, client, follower, voters = following()
    with fleet:
        away, *lost = sorted(min(voters.values(), key=lambda names: len(names & voters[0])), key=lambda name: name not in voters[0])
        if not CONTROL:
            fleet.kill(away)
        follower.cut_over()
        save(client, dict.fromkeys(CARTS, "milk"))
        time.sleep(1)
        fleet.kill(away, *lost)
        fleet.seeds = fleet.addresses(fleet.awake())
        fleet.restart(away)
        return recover_and_judge(fleet, client, follower)


def home_is_lost():
    fleet, client, follower, voters = following()
    with fleet:
        fleet.kill(*(next(names for names in voters.values() if names != voters[0]) if CONTROL else voters[0]))
        return recover_and_judge(fleet, client, follower)


check(lambda: every_case({case.__name__: case for case in (after_the_cut_over, home_is_lost)}))
