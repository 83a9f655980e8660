#!/usr/bin/env python3
"""A restore (--existing keep) is still checking its files, when the operator starts it again with --existing overwrite --afresh.
The first begins to write and stalls, as behind a cut or after Ctrl-Z. The second ends. The application then deletes half of the keys, and the first goes on.

Right: "A rerun takes over", so if the second exits with 0, the first undoes no confirmed write.
CONTROL=1 starts the second only once the first has stalled."""
from lib import *


def play(backup, keys, rule):
    fleet, client = small_cluster(2, nodes=5, memory_mb=128)
    with fleet:
        restore = "restore", "--seed", fleet.addresses(fleet.awake()), "--from", backup
        read = lambda name: int(open(f"/proc/{fleet.processes[name].pid}/io").read().split()[1])

        def pause_while_checking(name, *flags):
            fleet.start(name, *restore, *flags)
            need(within(30, lambda: read(name) > 2e6, 0.0001), "a restore did not begin")
            fleet.send(signal.SIGSTOP, name)
            need(CONTROL or client.insist("DBSIZE") == 0, "it was paused too late")
        pause_while_checking("first", "--existing", rule, "--rate-mb", 1)
        if not CONTROL:
            pause_while_checking("second", "--existing", "overwrite", "--afresh")
        fleet.send(signal.SIGCONT, "first")
        need(within(30, lambda: client.insist("DBSIZE") > 100 or not fleet.running("first"), 0.01), "the first wrote nothing")
        fleet.send(signal.SIGSTOP, "first")
        if CONTROL:
            fleet.start("second", *restore, "--existing", "overwrite", "--afresh")
        fleet.send(signal.SIGCONT, "second")
        if fleet.processes["second"].wait(60):
            return "the second run failed: " + open(fleet.path("second.log")).read()[-200:]
        need(client.insist("DBSIZE") == len(keys), "the rerun is incomplete")
        deleted = keys[::2]
        for key in deleted:
            need(client.insist("DEL", key) in (0, 1), "a DEL failed")
        fleet.send(signal.SIGCONT, "first")
        code = fleet.processes["first"].wait(60)
        revived = sum(client.insist("EXISTS", key) == 1 for key in deleted)
        expect(not revived, f"the second run exited with 0. The first then exited with {code}, and revived {revived} of {len(deleted)} deleted keys")
        return f"the first run exited with {code}, and undid nothing"


def story():
    source, client = small_cluster(3, nodes=5, memory_mb=128)
    keys = list(save(client, {f"session:{i}": os.urandom(10000) for i in range(1200)}))
    need((done := source.command("backup", "--to", backup := source.path("backup"))).returncode == 0, done.stderr)
    source.kill(*source.processes)
    return every_case({"keep": lambda: play(backup, keys, "keep")})


check(story)
