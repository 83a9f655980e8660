#!/usr/bin/env python3
"""A backup is taken. Then sessions log out, and every queue is worked off. One shard loses all its copies, and the operator does as
docs/operations.md says: `recover --accept-data-loss`, and then a restore with the flags that it prints.

Right: the shards that `recover` did not name keep their saved writes, so no session of theirs is back, and no job is handed out again.
Control: there is no restore.
"""
import re
from lib import *


def story():
    fleet = Fleet(memory_mb=128)
    fleet.spot(range(9))
    fleet.found(24, "--no-standbys")
    client, tags = fleet.gateway(), [f"{{user{i}}}" for i in range(40)]
    for tag in tags:
        need(client.pipeline([("SET", tag + "session", "valid"), ("RPUSH", tag + "jobs", "charge")]) == ["OK", 1], "a write failed")
    need((done := fleet.command("backup", "--to", fleet.path("backup"))).returncode == 0, done.stderr)
    for tag in tags:
        need(client.pipeline([("DEL", tag + "session"), ("LPOP", tag + "jobs")]) == [1, b"charge"], "a write failed")
    time.sleep(3)
    shard = {tag: fleet.locate(tag)["shard"] for tag in tags}
    fleet.kill(*fleet.voters(tags[0]))
    time.sleep(5)
    fleet.seeds = fleet.addresses(fleet.awake())
    fleet.spot(range(20, 25))
    time.sleep(3)
    need((done := fleet.command("recover", "--all-silent", "--accept-data-loss")).returncode == 0, done.stderr)
    advice = re.search(r"--existing keep.*|$", done.stdout)[0].split() or ["--existing", "keep"]
    need("ALL ITS DATA IS LOST" in done.stdout, "no shard lost all its copies")
    named = {int(n) for n in re.findall(r"(?:Rebuild|Recreate) shard (\d+)", done.stdout)}
    emptied = {int(n) for n in re.findall(r"Recreate shard (\d+)", done.stdout)}
    need(others := [tag for tag in tags if shard[tag] not in named], "every shard was named")
    need(within(40, fleet.healthy), fleet.health())
    if not CONTROL:
        need((done := fleet.command("restore", "--from", fleet.path("backup"), *advice)).returncode == 0, done.stderr)
        missing = [tag for tag in tags if shard[tag] in emptied and client.insist("GET", tag + "session") is None]
        expect(not missing, f"the restore left out {len(missing)} users of the recreated shards")
    sessions = sum(client.insist("GET", tag + "session") is not None for tag in others)
    jobs = sum(client.insist("LPOP", tag + "jobs") is not None for tag in others)
    expect(not sessions + jobs, f"of {len(others)} users on shards that lost nothing, {sessions} have their deleted session back, and {jobs} jobs are handed out again")
    return f"the {len(others)} users on other shards are as they were"


check(story)
