#!/usr/bin/env python3
"""A restore with --existing overwrite is interrupted. A small restore of other keys runs to its end. The application deletes and changes
sessions that the first had written, and the first is run again with the same command.

Right: the second run refuses, or leaves those keys alone, as it does in the control, which has no other restore.
"""
from lib import *

KEYS = [f"session:{i}" for i in range(2000)]


def story():
    source, client = small_cluster(16, nodes=5)
    for i in range(0, len(KEYS), 100):
        need(set(client.pipeline([("SET", k, os.urandom(5000)) for k in KEYS[i:i + 100]])) == {"OK"}, "a SET failed")
    save(client, {"cart:1": b"x"})
    place = source.path("backup")
    need(source.command("backup", "--to", place).returncode == 0, "the backup failed")
    source.kill(*source.processes)

    fleet, client = small_cluster(16, nodes=5)
    words = ("--from", place, "--existing", "overwrite", "--match", "session:*")
    fleet.start("restore", "restore", "--seed", fleet.seeds, *words, "--rate-mb", 1, "--parallel", 1)
    need(within(60, lambda: client.insist("DBSIZE") > len(KEYS) // 2, pause=0.1), "the restore did not get half way")
    fleet.send(signal.SIGINT, "restore")
    need(fleet.processes["restore"].wait(60) != 0, "the first run was not interrupted")
    if not CONTROL:
        need(fleet.command("restore", "--from", place, "--existing", "keep", "--match", "cart:*").returncode == 0, "the other restore failed")
    deleted = [k for k, n in zip(KEYS[::10], client.pipeline([("DEL", k) for k in KEYS[::10]])) if n == 1]
    changed = [k for k, r in zip(KEYS[1::10], client.pipeline([("SET", k, "new", "XX") for k in KEYS[1::10]])) if r == "OK"]
    need(deleted and changed, "nothing was deleted or changed")
    if (done := fleet.command("restore", *words)).returncode != 0:
        return f"the second run refused: {done.stderr[-200:]}"
    back = client.pipeline([("EXISTS", k) for k in deleted]).count(1)
    undone = len(changed) - client.pipeline([("GET", k) for k in changed]).count(b"new")
    expect(not back and not undone, f"the second run exits with 0; {back} of {len(deleted)} deleted sessions are back, and {undone} of {len(changed)} newer values are gone")
    return "the application's writes stay"


check(story)
