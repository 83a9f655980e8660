#!/usr/bin/env python3
"""Tokens still vouch for orders that a restore or an import has undone.

`interrupted`: an order is applied after the backup. `restore --existing overwrite` rolls its key back, and is interrupted.
    The operator finishes with `--existing keep`, which exits 0. The client resends, before and after that.
`resumed`: a restore into an empty cluster is interrupted. The application creates a key that had not come yet. The operator
    finishes with `--existing keep`, which leaves that key alone, and brings its token back with its reply.
`import`: as the first, but a whole `import --existing overwrite` of an export, with no interruption.
Right: a resend's reply agrees with the key, or says that the order is in doubt. CONTROL=1 uses restores that are not interrupted."""
from lib import *

KEYS = [f"credit:{i}" for i in range(40)]


def order(key):
    return "ONCE", "order-" + key, "INCRBY", key, 500


def filled():
    fleet, client = small_cluster(8, nodes=5)
    save(client, {key: 100 for key in KEYS} | {f"filler:{i}": os.urandom(50_000) for i in range(100)})
    return fleet, client


def run(fleet, *words):
    need((done := fleet.command(*words)).returncode == 0, done.stderr)


def apply(client):
    need(all(client.insist(*order(key)) == 600 for key in KEYS), "an order was not applied")


def interrupt(fleet, client, value, *flags):
    fleet.start("restore", "restore", "--seed", fleet.seeds, "--rate-mb", 1, "--parallel", 1, *flags)
    need(within(40, lambda: client("MGET", *KEYS).count(value) >= 10, 0.02), "the restore wrote nothing")
    fleet.send(signal.SIGINT, "restore")
    need(fleet.processes["restore"].wait() != 0, "the restore finished")


def false_replies(client):
    return sum(client.insist(*order(key), seconds=0) == 600 and int(client.insist("GET", key)) < 500 for key in KEYS)


def judge(client, more=""):
    expect(not (n := false_replies(client)), f"{n} of {len(KEYS)} resends are confirmed with 600, and their keys lack the order{more}")
    return "every reply agrees with its key"


def interrupted():
    fleet, client = filled()
    with fleet:
        run(fleet, "backup", "--to", backup := fleet.path("backup"))
        apply(client)
        if CONTROL:
            run(fleet, "restore", "--from", backup, "--existing", "overwrite")
        else:
            interrupt(fleet, client, b"100", "--from", backup, "--existing", "overwrite")
        before = false_replies(client)
        run(fleet, "restore", "--from", backup, "--existing", "keep")
        finding = judge(client, f" ({before} before the second run)")
        expect(not before, f"{before} resends were falsely confirmed before the second run")
        return finding


def resumed():
    old, client = filled()
    apply(client)
    run(old, "backup", "--to", backup := old.path("backup"))
    old.kill(*old.processes)
    fleet, client = small_cluster(8, nodes=5)
    with fleet:
        if not CONTROL:
            interrupt(fleet, client, b"600", "--from", backup)
            time.sleep(1)
        client.pipeline([("SET", key, 0, "NX") for key in KEYS])
        run(fleet, "restore", "--from", backup, "--existing", "keep")
        return judge(client)


def imported():
    fleet, client = filled()
    with fleet:
        out, back = ("backup", "restore") if CONTROL else ("export", "import")
        run(fleet, out, "--to", file := fleet.path("dump.rdb"))
        apply(client)
        run(fleet, back, "--from", file, "--existing", "overwrite")
        return judge(client)


check(lambda: every_case({"interrupted": interrupted, "resumed": resumed, "import": imported}))
