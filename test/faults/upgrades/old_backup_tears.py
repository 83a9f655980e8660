#!/usr/bin/env python3
"""A cluster of this release is backed up by the `spotkv` of 16adb7a, as by a nightly job that was left behind in an upgrade.

Meanwhile a client sets 16 keys to one rising number, with MSET. The backup is restored with this release.
Right: the old program refuses, as docs/backup.md says, or else the keys are equal, and no lower than what was acknowledged before the backup.
The control takes the backup with this release. OLD_SPOTKV names the release 16adb7a.
"""
import itertools

import lib
from lib import *

KEYS = [f"key{i}" for i in range(16)]


def story():
    old = shutil.which(os.environ.get("OLD_SPOTKV", ""))
    need(old, "OLD_SPOTKV must name the earlier release")
    fleet, client = small_cluster(8)
    target, _ = small_cluster(2, nodes=5)
    restored = target.gateway("--allow-flush")
    need(client.insist("MSET", *[word for key in KEYS for word in (key, 0)]) == "OK", "MSET across tags does not work")
    numbers, torn, stale = itertools.count(1), [], 0

    def mset():
        number = next(numbers)
        return "MSET", *[word for key in KEYS for word in (key, number)]

    with Load(client.port, [mset], pause=0) as load:
        for i in range(10):
            time.sleep(0.3)
            acknowledged = len(load.calls)
            done = subprocess.run([lib._binary if CONTROL else old, "backup", "--seed", fleet.seeds, "--to", fleet.path(f"backup{i}"), "--patience", "2s"],
                                  capture_output=True, text=True, env=fleet.environment)
            if done.returncode != 0:
                need(not CONTROL, f"the backup failed: {done.stderr}")
                return "the old program refuses"
            need(restored.insist("FLUSHALL") == "OK", "the target cannot be emptied")
            need(target.command("restore", "--from", fleet.path(f"backup{i}")).returncode == 0, "the restore failed")
            values = sorted({int(value) for value in restored.insist("MGET", *KEYS)})
            say(f"acknowledged before the backup: {acknowledged}; restored: {values}")
            torn += [values] * (len(values) > 1)
            stale += values[0] < acknowledged
    need(not load.errors(), "an MSET failed")
    expect(not torn and not stale, f"all 10 backups exited 0, but {len(torn)} have part of an MSET (its keys hold {torn[:1]}), and {stale} lack an acknowledged one")
    return "all 10 backups have every MSET whole"


check(story)
