#!/usr/bin/env python3
"""The cluster is at format 7. The host of the scheduled backup to S3 still has the program of 0.8. A shard loses every copy, and is recreated.
The schedule runs its backup and prune again, and then the operator restores with the new program and the flags of the plan.

Right: the nodes "give no rows to an older" program, and "after recover has recreated a shard empty, every backup is partial".
So the lost keys come back. CONTROL=1 backs up with the new program. It needs rclone, and LAST_SPOTKV names the release 92107043.
"""
import re
import lib
from lib import *


def story():
    new, old = lib._binary, shutil.which(os.environ.get("LAST_SPOTKV", ""))
    need(old, "LAST_SPOTKV must name the earlier release")
    fleet, server = Fleet(memory_mb=128), free_address()
    fleet.environment = {k: v for k, v in fleet.environment.items() if not k.startswith("AWS_") and "proxy" not in k.lower()} | dict(
        AWS_ACCESS_KEY_ID="dummy-id", AWS_SECRET_ACCESS_KEY="dummy-secret", AWS_EC2_METADATA_DISABLED="true", AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull)
    os.makedirs(fleet.path("s3/bucket"))
    rclone = subprocess.Popen(["rclone", "serve", "s3", fleet.path("s3"), "--addr", server, "--auth-key", "dummy-id,dummy-secret", "--config", ""], stderr=subprocess.DEVNULL)
    rclone.ends_by = signal.SIGKILL
    lib._processes.append(rclone)
    series = ("s3://bucket/series", "--s3-endpoint", "http://" + server)
    fleet.spot(range(10))
    fleet.found(4, "--no-standbys")
    client = fleet.gateway()
    keys = list(save(client, {f"order:{i}": "paid" for i in range(600)}))
    need(within(20, lambda: format_of(client) == 7), "the cluster is not at format 7")
    need((done := fleet.command("backup", "--incremental", "--to", *series)).returncode == 0, done.stderr)

    fleet.kill(*fleet.voters(keys[0]))
    fleet.seeds = fleet.addresses(fleet.awake())
    fleet.spot(range(20, 23))
    time.sleep(6)
    need((done := fleet.command("recover", "--all-silent", "--accept-data-loss")).returncode == 0, done.stderr)
    need(advice := re.search(r"--existing keep.*", done.stdout), "no shard lost all its copies")
    need(within(60, fleet.healthy), fleet.health())

    lib._binary = new if CONTROL else old
    backup = fleet.command("backup", "--incremental", "--patience", "5s", "--to", *series)
    lib._binary = new
    say(backup.stdout, backup.stderr[-200:], fleet.spotkv("prune", "--keep", 1, "--in", *series).stdout)
    done = fleet.command("restore", "--from", *series, *advice[0].split())
    say(done.stdout, done.stderr)
    client = fleet.gateway()
    missing = [client.insist("EXISTS", key) for key in keys].count(0)
    expect(not missing, f"the old program's backup exited with {backup.returncode}, prune deleted the one before it, "
           f"the restore exited with {done.returncode}, and {missing} of {len(keys)} keys are gone for good")
    return "every key is back"


check(story)
