#!/usr/bin/env python3
"""A cluster of this release is backed up by the `spotkv` of 0.7 (PREVIOUS_SPOTKV), as by a nightly job that was left behind in an upgrade.

`tokens`: no fault. An order is applied with ONCE. After the restore it is sent again.
`lifetimes`: the nodes' wall clocks were an hour behind at their start, and have been corrected. Sessions then get 30 minutes.
Right: the old program refuses. Or else the order is not applied twice, and the restore has every session.
CONTROL=1 takes the backups with this release.
"""
import lib
from lib import *
from skew import Clocks



def restored_copy(fleet):
    """A client of a new cluster with a backup of the fleet, or None if the backup was refused."""
    program = lib._binary if CONTROL else shutil.which(os.environ.get("PREVIOUS_SPOTKV", ""))
    need(program, "PREVIOUS_SPOTKV must name release 0.7")
    done = subprocess.run([program, "backup", "--seed", fleet.seeds, "--to", fleet.path("backup"), "--patience", "5s"],
                          capture_output=True, text=True, env=fleet.environment, timeout=60)
    say(done.stdout.strip() or done.stderr.strip())
    if done.returncode:
        need(not CONTROL, "the backup failed")
        return None
    fleet.kill(*fleet.processes)
    target, client = small_cluster(3, nodes=5)
    need((done := target.command("restore", "--from", fleet.path("backup"))).returncode == 0, done.stderr)
    say(done.stdout.splitlines()[-1])
    return client


def tokens():
    fleet, client = small_cluster(4, nodes=5)
    order = "ONCE", "order-1", "INCRBY", "credit", 500
    need(within(20, lambda: client(*order) == 500), "the order was not applied")
    if not (client := restored_copy(fleet)):
        return "refused"
    expect((reply := client.insist(*order)) == 500, f"the backup exited with 0, and after its restore a repeat of the order gives {reply}, not 500")
    return "the repeat gets the first reply"


def lifetimes():
    fleet, names = Clocks(), [f"n{i}" for i in range(1, 6)]
    fleet.clocks(-3600, *names)
    fleet.spot(range(1, 6))
    fleet.found(4)
    fleet.clocks(0, *names)
    client, sessions = fleet.gateway(), [f"session:{i}" for i in range(100)]
    time.sleep(10)
    for key in sessions:
        need(client.insist("SET", key, "v", "EX", 1800) == "OK", "SET failed")
    need(abs(client.insist("EXPIRETIME", sessions[0]) - time.time() - 1800) < 30, "the cluster's date is not right yet")
    if not (client := restored_copy(fleet)):
        return "refused"
    expect((held := client.insist("EXISTS", *sessions)) == 100, f"backup and restore exited with 0, and {held} of 100 sessions with 29 minutes left came back")
    return f"every session came back, with {client.insist('TTL', sessions[0])} s left"


check(lambda: every_case({"tokens": tokens, "lifetimes": lifetimes}))
