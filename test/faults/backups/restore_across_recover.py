#!/usr/bin/env python3
"""During a restore or an import, one voter falls behind, and the four others are then lost. The command waits, as it does for five minutes.
The operator runs `recover --accept-data-loss`, which rebuilds the shard from that voter, and the command goes on.

Right: it exits with 0 only if every key is there. CONTROL=1 lets the voter catch up before the others are lost.
"""
from lib import *

CONTROL = CONTROL or os.environ.get("CONTROL") == "1"
KEYS = [f"order:{i}" for i in range(3000)]


def play(*words):
    fleet, client = small_cluster(1, nodes=5, memory_mb=128)
    with fleet:
        *lost, survivor = fleet.voters("any")
        fleet.start("tool", *words, "--seed", fleet.addresses(fleet.awake()), "--rate-mb", 0.2)
        need(within(20, lambda: client.insist("DBSIZE") > 0, 0.05), "it did not begin")
        time.sleep(0.5)
        if not CONTROL:
            fleet.kill(survivor)
        time.sleep(3)
        fleet.freeze("tool")
        time.sleep(0.5)
        fleet.kill(*lost)
        fleet.wake("tool")
        if not CONTROL:
            fleet.restart(survivor)
        fleet.seeds = fleet.address[survivor]
        fleet.spot(range(20, 24))
        time.sleep(6)
        need(fleet.running("tool"), "it ended too soon")
        need((done := fleet.command("recover", "--all-silent", "--accept-data-loss", "--nothing-else-runs")).returncode == 0, done.stderr)
        code = fleet.processes["tool"].wait(70)
        with open(fleet.path("tool.log")) as log:
            said = log.read().splitlines()[-1]
        missing = client.pipeline([("EXISTS", key) for key in KEYS]).count(0)
        expect(code or not missing, f"it exited with 0 and said '{said}', but {missing} keys are missing")
        return f"it exited with {code}, and {missing} keys are missing"


def story():
    source, client = small_cluster(1, nodes=5, memory_mb=128)
    need(set(client.pipeline([("SET", key, os.urandom(1000)) for key in KEYS])) == {"OK"}, "a write failed")
    for name, to in ("backup", "backup"), ("export", "dump.rdb"):
        need((done := source.command(name, "--to", source.path(to))).returncode == 0, done.stderr)
    source.kill(*source.processes)
    return every_case({"restore": lambda: play("restore", "--from", source.path("backup")),
                       "import": lambda: play("import", "--from", source.path("dump.rdb"))})


check(story)
