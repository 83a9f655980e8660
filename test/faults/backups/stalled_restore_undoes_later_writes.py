#!/usr/bin/env python3
"""A restore stalls, as behind a cut or after Ctrl-Z. The operator runs the same command again, and that exits with 0. Shards split as they fill.
The application then deletes half of the keys, and sets the others. Then the first run goes on.

Right: a rerun "writes only the rest", and the default rule changes nothing in a cluster that holds keys. So the first run, whose work is all done,
undoes no confirmed write. CONTROL=1 founds the cluster with shards that do not split.
"""
from lib import *


def play(backup, keys, rule):
    fleet, client = small_cluster(2, nodes=5, memory_mb=128, founding=() if CONTROL else ("--split-mb", 1))
    with fleet:
        restore = "restore", "--seed", fleet.addresses(fleet.awake()), "--from", backup, "--existing", rule
        fleet.start("first", *restore, "--rate-mb", 1)
        need(within(30, lambda: client.insist("DBSIZE") > 100, 0.05) and fleet.running("first"), "the restore did not begin")
        fleet.send(signal.SIGSTOP, "first")
        need((done := fleet.spotkv(*restore, "--rate-mb", 1, seconds=60)).returncode == 0, done.stderr)
        need(client.insist("DBSIZE") == len(keys), "the rerun is incomplete")
        time.sleep(10)
        say(fleet.health())
        deleted, changed = keys[::2], keys[1::2]
        for key in deleted:
            need(client.insist("DEL", key) in (0, 1), "a DEL failed")
        save(client, dict.fromkeys(changed, b"new"))
        fleet.send(signal.SIGCONT, "first")
        code = fleet.processes["first"].wait(60)
        revived = sum(client.insist("EXISTS", key) == 1 for key in deleted)
        undone = sum(client.insist("GET", key) != b"new" for key in changed)
        expect(not revived + undone, f"the first run exited with {code}, revived {revived} of {len(deleted)} deleted keys, and overwrote {undone} of {len(changed)} new values")
        return f"the first run exited with {code}, and undid nothing"


def story():
    source, client = small_cluster(3, nodes=5, memory_mb=128)
    keys = list(save(client, {f"session:{i}": os.urandom(5000) for i in range(1200)}))
    need((done := source.command("backup", "--to", backup := source.path("backup"))).returncode == 0, done.stderr)
    source.kill(*source.processes)
    return every_case({rule: lambda rule=rule: play(backup, keys, rule) for rule in ("refuse", "overwrite")})


check(story)
