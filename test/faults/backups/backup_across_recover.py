#!/usr/bin/env python3
"""A series has a whole backup. The next one begins on a healthy cluster, and then a shard that it has yet to copy loses all its machines.
The operator does as docs/operations.md says: `recover --accept-data-loss`, "and then restore with --existing keep".

`running`: the backup is still waiting for that shard, as it does for five minutes by default.
`resumed`: it has given up as partial, and is run again with --resume, as its message advises.
Right: a backup that exits with 0 "holds every write that was acknowledged before it began". So the restore brings back the keys
that were saved before both backups. CONTROL=1 ends the second backup before `recover`, and does not resume it.
"""
from lib import *

CONTROL = CONTROL or os.environ.get("CONTROL") == "1"


def play(resumed):
    with Fleet(memory_mb=128) as fleet:
        fleet.spot(range(9))
        fleet.found(12, "--no-standbys")
        client, series = fleet.gateway(), fleet.path("series")
        keys = [f"order:{i}" for i in range(1200)]
        need(set(client.pipeline([("SET", key, os.urandom(1000)) for key in keys])) == {"OK"}, "a write failed")
        need((done := fleet.command("backup", "--incremental", "--to", series)).returncode == 0, done.stderr)
        doomed = fleet.voters(next(key for key in keys if fleet.locate(key)["shard"] == 11))

        fleet.start("backup", "backup", "--seed", fleet.addresses(fleet.awake()), "--incremental", "--to", series,
                    "--rate-mb", 0.2, "--parallel", 2, *(["--patience", "3s"] if resumed else []))
        need(within(20, lambda: os.path.exists(series + "/000002/progress.json"), 0.02), "the second backup did not begin")
        fleet.kill(*doomed)
        time.sleep(5)
        fleet.seeds = fleet.addresses(fleet.awake())
        fleet.spot(range(20, 25))
        time.sleep(3)
        if resumed:
            need(fleet.processes["backup"].wait(90) == 1, "the backup was not partial")
        else:
            need(fleet.running("backup"), "the backup ended too soon")
        if CONTROL:
            fleet.kill("backup")
        need((done := fleet.command("recover", "--all-silent", "--accept-data-loss")).returncode == 0, done.stderr)
        need("ALL ITS DATA IS LOST" in done.stdout, "no shard lost all its copies")
        need(within(40, fleet.healthy), fleet.health())
        if resumed and not CONTROL:
            fleet.start("backup", "backup", "--seed", fleet.addresses(fleet.awake()), "--incremental", "--to", series, "--resume")
        code = fleet.processes["backup"].wait(60)
        with open(fleet.path("backup.log")) as log:
            say(f"the second backup exited with {code}:", log.read().splitlines()[-1])

        done = fleet.command("restore", "--from", series, "--existing", "keep")
        say(done.stdout.strip(), done.stderr.strip())
        if done.returncode:
            return "the restore was refused"
        missing = client.pipeline([("EXISTS", key) for key in keys]).count(0)
        expect(not missing, f"backup exited with {code} and restore with 0, and {missing} of {len(keys)} keys from before both backups are missing")
        return "every key is back"


check(lambda: every_case({"running": lambda: play(False), "resumed": lambda: play(True)}))
