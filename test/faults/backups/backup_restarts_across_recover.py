#!/usr/bin/env python3
"""A series has a whole backup. The next one begins on a healthy cluster, while clients write across tags. Then every node crashes,
and the five machines of one shard never return. The operator runs `recover --accept-data-loss`.

`running`: the backup is still waiting, as it does for five minutes by default. `resumed`: it was interrupted, and is run again with --resume.
Right: docs/backup.md says that a shard that is recovered during a backup stays left out. So the backup does not exit with 0 without that
shard's keys, and after `prune` the restore that `recover` advises brings them back. CONTROL=1 lets only the five machines crash.
"""
import re
from lib import *


def play(resumed):
    with Fleet(memory_mb=128) as fleet:
        fleet.spot(range(12))
        fleet.found(16, "--no-standbys")
        client, series = fleet.gateway(), fleet.path("series")
        keys = [f"order:{i}" for i in range(1600)]
        need(set(client.pipeline([("SET", key, os.urandom(4000)) for key in keys])) == {"OK"}, "a write failed")
        need((done := fleet.command("backup", "--incremental", "--to", series)).returncode == 0, done.stderr)
        last, fleet.seeds = next(key for key in keys if fleet.locate(key)["shard"] == 15), fleet.addresses(fleet.awake())

        fleet.start("backup", "backup", "--seed", fleet.seeds, "--incremental", "--to", series, "--rate-mb", 0.2, "--parallel", 1)
        need(within(30, lambda: os.path.exists(series + "/000002/progress.json"), 0.02), "the second backup did not begin")
        need(client.insist("MSET", *(word for i in range(100) for word in (f"cart:{i}", "x"))) == "OK", "a write failed")
        for _ in range(12):  # so that the nodes write their tables
            client.pipeline([("SET", f"cart:{i}", os.urandom(50_000)) for i in range(100)])
        client.pipeline([("DEL", f"cart:{i}") for i in range(100)])
        doomed = fleet.voters(last)
        others = [name for name in fleet.awake() if name not in doomed]
        fleet.kill(*doomed, *([] if CONTROL else others), *(["backup"] if resumed else []))
        for name in [] if CONTROL else others:
            fleet.restart(name)
        time.sleep(8)
        need((done := fleet.command("recover", "--all-silent", "--accept-data-loss")).returncode == 0, done.stderr)
        need(advice := re.search(r"--existing keep.*", done.stdout), f"no shard lost all its copies: {done.stdout}")
        need(within(60, fleet.healthy), fleet.health())
        if resumed:
            fleet.start("backup", "backup", "--seed", fleet.seeds, "--incremental", "--to", series, "--resume")
        code = fleet.processes["backup"].wait(120)
        with open(fleet.path("backup.log")) as log:
            say(f"the second backup exited with {code}:", *[line for line in log if "copied " not in line][-4:])

        say(fleet.spotkv("prune", "--in", series, "--keep", 1).stdout)
        done = fleet.command("restore", "--from", series, *advice[0].split())
        say(done.stdout.strip(), done.stderr.strip())
        missing = client.pipeline([("EXISTS", key) for key in keys]).count(0)
        expect(not missing, f"the backup exited with {code}, and {missing} of {len(keys)} keys from before it began are in no backup now")
        return f"the backup exited with {code}, and every key is back"


check(lambda: every_case({"resumed": lambda: play(True), "running": lambda: play(False)}))
