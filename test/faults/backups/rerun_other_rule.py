#!/usr/bin/env python3
"""A restore is interrupted, and run again with another `--existing` than the first time.

added: the first run had no `--existing`. The application changes and deletes keys that it had written. The second has
  `--existing overwrite`, without `--afresh`. Right: it refuses, as backup.md's table says, and the application's writes stay.
dropped: the first run had `--existing overwrite`, to replace spoilt values. The second has no `--existing`, which backup.md
  says it does not need. Right: it refuses, or no spoilt value is left once it has exited with 0.
Control: both runs have `--existing overwrite`.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

KEYS = [f"order:{i}" for i in range(1000)]
OVERWRITE = "--existing", "overwrite"


def story():
    fleet, _ = small_cluster(8, nodes=5)
    client, place = fleet.gateway("--allow-flush"), fleet.path("backup")
    save(client, {k: b"backup" + os.urandom(4000) for k in KEYS})
    need(fleet.command("backup", "--to", place).returncode == 0, "the backup failed")

    def holding(start):
        return [k for k, v in zip(KEYS, client.pipeline([("GETRANGE", k, 0, 5) for k in KEYS])) if v == start]

    def interrupted(*flags):
        fleet.start("restore", "restore", "--seed", fleet.seeds, "--from", place, "--rate-mb", 0.5, "--parallel", 1, *flags)
        need(within(60, lambda: len(holding(b"backup")) > len(KEYS) // 3), "the restore did not get on")
        fleet.send(signal.SIGINT, "restore")
        need(fleet.processes["restore"].wait(60) != 0, "the first run ended by itself")
        return holding(b"backup")

    def added():
        need(client.insist("FLUSHALL") == "OK", "FLUSHALL failed")
        written = interrupted(*(OVERWRITE if CONTROL else ()))
        save(client, {k: b"paid.." for k in written[:20]})
        need(client("DEL", *written[20:40]) == 20, "DEL failed")
        done = fleet.command("restore", "--from", place, *OVERWRITE)
        undone, back = 20 - len(holding(b"paid..")), client("EXISTS", *written[20:40])
        expect(not undone and not back, f"the second run exits with {done.returncode}, {undone} of 20 confirmed SETs are undone, and {back} of 20 deleted keys are back")
        return f"the second run exits with {done.returncode}, and the application's writes stay"

    def dropped():
        need(client.insist("FLUSHALL") == "OK", "FLUSHALL failed")
        save(client, {k: b"spoilt" for k in KEYS})
        interrupted(*OVERWRITE)
        done = fleet.command("restore", "--from", place, *(OVERWRITE if CONTROL else ()))
        left = len(holding(b"spoilt"))
        expect(done.returncode != 0 or not left, f"the second run exits with 0 ({done.stdout.splitlines()[-1]} {done.stderr}), and {left} of {len(KEYS)} keys are still spoilt")
        return f"the second run exits with {done.returncode}, and {left} keys are spoilt"

    return every_case({"added": added, "dropped": dropped})


check(story)
