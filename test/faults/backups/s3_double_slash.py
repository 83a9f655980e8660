#!/usr/bin/env python3
"""A series in S3 is named with a doubled slash, s3://shop/backups//nightly, as "$BASE/$NAME" gives when BASE ends with one.

`restore`: three backups are taken, and the series is restored by that address.
`backup`: the series is pruned to its newest backup, a new one is added by that address, and it is pruned again.
`links`: a series in a directory has its folders moved to another disk, and symbolic links put in their place.
Right: the address is refused, or it means the same series. So a restore that exits with 0 has the last backup's writes.
CONTROL=1 uses one slash, and moves no folder. Needs `rclone`.
"""
import lib
from lib import *

PLAIN = "s3://shop/backups/nightly"
ODD = PLAIN if CONTROL else "s3://shop/backups//nightly"
ID, SECRET = "dummy-id", "dummy-secret"


def story():
    (source, client), (target, _) = small_cluster(4, nodes=5), small_cluster(3, nodes=5)
    restored = target.gateway("--allow-flush")
    os.makedirs(source.path("s3/shop"))
    address = free_address()
    server = subprocess.Popen(["rclone", "serve", "s3", source.path("s3"), "--addr", address, "--auth-key", f"{ID},{SECRET}",
                               "--config", ""], stderr=subprocess.DEVNULL)
    server.ends_by = signal.SIGKILL
    lib._processes.append(server)
    for fleet in source, target:
        fleet.environment = {k: v for k, v in fleet.environment.items() if not k.startswith("AWS_") and "proxy" not in k.lower()}
        fleet.environment.update(AWS_ACCESS_KEY_ID=ID, AWS_SECRET_ACCESS_KEY=SECRET, AWS_EC2_METADATA_DISABLED="true", HOME=fleet.dir)
    s3 = "--s3-endpoint", f"http://{address}"

    def night(number, place):
        save(client, {"night": number, **{f"order:{number}:{i}": "x" for i in range(50)}})
        done = source.command("backup", "--incremental", "--to", place, *(s3 if place.startswith("s3:") else ()))
        say(f"night {number}:", done.stdout.strip() or done.stderr.strip())
        return done.returncode == 0

    def prune():
        done = source.spotkv("prune", "--keep", 1, "--in", PLAIN, *s3)
        need(done.returncode == 0, done.stderr)
        say(done.stdout.strip())

    def expect_night(number, place):
        need(restored.insist("FLUSHALL") == "OK", "the target was not emptied")
        done = target.command("restore", "--from", place, *(s3 if place.startswith("s3:") else ()))
        if done.returncode:
            need(place != PLAIN, done.stderr)
            return f"refused: {done.stderr.strip()}"
        got, keys = restored.insist("GET", "night"), restored.insist("DBSIZE")
        expect(got == b"%d" % number, f"restore exited with 0 and gave night {got.decode()} with {keys} keys, not night {number} with {50 * number + 1}")
        return f"night {number} came back"

    def backup():
        prune()
        if not night(4, ODD):
            return "refused"
        prune()
        return expect_night(4, PLAIN)

    def links():
        need(all(night(number, source.path("series")) for number in (5, 6)), "a backup failed")
        for folder in [] if CONTROL else ["000001", "000002"]:
            os.rename(source.path("series/" + folder), source.path(folder))
            os.symlink(source.path(folder), source.path("series/" + folder))
        return expect_night(6, source.path("series"))

    need(all(night(number, PLAIN) for number in (1, 2, 3)), "a backup failed")
    return every_case({"restore": lambda: expect_night(3, ODD), "backup": backup, "links": links})


check(story)
