#!/usr/bin/env python3
"""Nodes back themselves up to a real S3 server, and other nodes restore that, while some are killed, paused and reclaimed.

A second backup follows a few changes, and the first is pruned. The paused node wakes once its work has gone to others.
Right: no data passes through the command, every key comes back, and no node's log or status has a credential.
Control: no node fails.
Needs `rclone`.
"""
import glob
from lib import *

ID, SECRET = "the-key-id", "the-secret-key"


def amid_faults(fleet, begun, *words):
    fleet.start("job", *words, "--seed", fleet.addresses(fleet.awake()), "--rate-mb", 4)
    need(within(30, begun, pause=0.01), f"the {words[0]} did not begin")
    if not CONTROL:
        fleet.freeze("n2")
        fleet.kill("n3")
        fleet.send(signal.SIGTERM, "n4")
        need(fleet.running("job"), f"the {words[0]} had ended before the faults")
        time.sleep(13)
        fleet.wake("n2")
    code = fleet.processes["job"].wait(120)
    with open(fleet.path("job.log")) as log:
        said = log.read()
    expect(code == 0 and "through this process" not in said, f"the {words[0]} ended with {code}: {said[-600:]}")
    return said


def story():
    (source, client), (target, restored) = small_cluster(64, nodes=9), small_cluster(23, nodes=9)
    os.makedirs(bucket := source.path("s3/shop"))
    address = free_address()
    server = subprocess.Popen(["rclone", "serve", "s3", source.path("s3"), "--addr", address, "--auth-key", f"{ID},{SECRET}",
                               "--config", ""], stderr=subprocess.DEVNULL)
    for fleet in source, target:  # only now, so that no node has them
        fleet.environment = {k: v for k, v in fleet.environment.items() if not k.startswith("AWS_") and "proxy" not in k.lower()}
        fleet.environment.update(AWS_ACCESS_KEY_ID=ID, AWS_SECRET_ACCESS_KEY=SECRET, AWS_EC2_METADATA_DISABLED="true", HOME=fleet.dir)
    place = "s3://shop/nightly", "--s3-endpoint", f"http://{address}"
    values = {}

    def write(numbers):
        fresh = {f"cart:{i}": os.urandom(4000) for i in numbers}
        need(within(20, lambda: set(client.pipeline([("SET", *pair) for pair in fresh.items()])) == {"OK"}), "the keys were not saved")
        values.update(fresh)

    def size(folder):
        return sum(map(os.path.getsize, filter(os.path.isfile, glob.glob(f"{bucket}/nightly/{folder}/**", recursive=True))))

    try:
        for start in range(0, 5000, 100):
            write(range(start, start + 100))
        members = [b"%d" % i for i in range(5000)]
        need(client("RPUSH", "long", *members) == len(members), "the list was not saved")
        amid_faults(source, lambda: glob.glob(bucket + "/nightly/*/*/shard-*"), "backup", "--incremental", "--to", *place)
        write(range(0, 5000, 100))
        need(client.insist("DEL", "cart:1") in (0, 1) and values.pop("cart:1"), "a key was not deleted")
        for done in source.command("backup", "--incremental", "--to", *place), source.spotkv("prune", "--keep", 1, "--in", *place):
            expect(done.returncode == 0 and "through this process" not in done.stderr, f"the second backup or the pruning: {done.stderr[-400:]}")
        expect(size("000002") < size("000001") / 10, f"the first backup has {size('000001')} bytes, and the second {size('000002')}")
        said = amid_faults(target, lambda: restored("DBSIZE"), "restore", "--existing", "keep", "--from", *place)
    finally:
        server.kill()
    expect("Restored 5,000 keys" in said and restored.insist("DBSIZE") == 5000, f"the counts are wrong: {said[-200:]}")
    expect(restored.insist("LRANGE", "long", 0, -1) == members, "the list differs")
    expect_saved(restored, values, 60, "after the restore")
    for fleet in source, target:
        text = str(fleet.status()) + "".join(open(log, errors="replace").read() for log in glob.glob(fleet.path("*.log")))
        expect(ID not in text and SECRET not in text, "a log or the status has a credential")
    return "every key came back"


check(story)
