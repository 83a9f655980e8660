#!/usr/bin/env python3
"""An upgrade from 0.8 stands at step 3: one on-demand node is old. A shard loses every copy, and the new `recover` recreates it and prints
`--existing keep --hashes ...`. That restore needs format 7. So the operator takes step 3's backup "with the old release", restarts the last node,
and restores the series with the printed flags.

Right: docs/backup.md says of --hashes that "it refuses a backup from after that recovery". So it does not exit with 0 without the lost keys,
and no later backup and prune delete their last copy. CONTROL=1 leaves step 3's backup out. LAST_SPOTKV names the release 92107043.
"""
import re
import lib
from lib import *


def story():
    new, old = lib._binary, shutil.which(os.environ.get("LAST_SPOTKV", ""))
    need(old, "LAST_SPOTKV must name the earlier release")
    fleet = Fleet(memory_mb=128)

    def upgrade(name):
        fleet.send(signal.SIGUSR1, name)
        fleet.processes[name].wait(30)
        fleet.node(name, *fleet.place[name], at=fleet.address[name], seeds=fleet.addresses(fleet.awake()))
        need(fleet.command("wait", "--machine", name, "--steady", "1s").returncode == 0, f"{name} did not come back")

    def back_up(program):
        lib._binary = program
        done = fleet.command("backup", "--incremental", "--to", series)
        lib._binary = new
        return done.returncode

    lib._binary = old
    spot, (last,) = fleet.spot(range(9)), fleet.on_demand([1], "--capacity-mb", 1)  # too small for an anchor
    fleet.found(1, "--no-standbys")
    client, series = fleet.gateway(), fleet.path("series")
    keys = list(save(client, {f"order:{i}": os.urandom(4000) for i in range(600)}))
    need(back_up(old) == 0, "the first backup failed")
    for name in spot:
        upgrade(name)
    need(within(40, lambda: last not in fleet.voters(keys[0])), "the shard keeps its anchor")
    time.sleep(3)
    fleet.kill(*fleet.voters(keys[0]))
    fleet.seeds = fleet.addresses(fleet.awake())
    fleet.spot(range(20, 23))
    time.sleep(6)
    need((done := fleet.command("recover", "--all-silent", "--accept-data-loss")).returncode == 0, done.stderr)
    need(advice := re.search(r"--existing keep.*", done.stdout), "no shard lost all its copies")
    need(within(60, fleet.healthy), fleet.health())
    if not CONTROL:
        say("step 3's backup exits with", back_up(old))
    upgrade(last)
    client = fleet.gateway()
    need(within(40, lambda: client("GET", "x") is None and format_of(client) == 7), "the format did not rise")

    done = fleet.command("restore", "--from", series, *advice[0].split())
    say(done.stdout, done.stderr)
    if done.returncode:
        return "the restore was refused"
    missing = client.pipeline([("EXISTS", key) for key in keys]).count(0)
    code = back_up(new)
    say(fleet.spotkv("prune", "--in", series, "--keep", 2).stdout)
    expect(not missing, f"the restore exited with 0, and {missing} of {len(keys)} keys are missing. The next backup exited with {code}, "
           f"and after prune --keep 2 the backup that had them is {'there' if os.path.exists(series + '/000001/manifest.json') else 'gone'}")
    return "every key is back"


check(story)
