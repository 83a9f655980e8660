#!/usr/bin/env python3
"""20 MB in 16 shards are backed up to S3 with --rate-mb 2. The bucket's size is watched.

Right: no two seconds add more than 4 MB and two shards to it.
CONTROL=1 backs up to a directory, so that the data passes through the command. Needs `rclone`.
"""
import lib
from lib import *

ID, SECRET = "dummy-id", "dummy-secret"


def story():
    fleet, client = small_cluster(16)
    save(client, {f"k{i}": os.urandom(50000) for i in range(400)})
    os.makedirs(bucket := fleet.path("s3/shop"))
    address = free_address()
    server = subprocess.Popen(["rclone", "serve", "s3", fleet.path("s3"), "--addr", address, "--auth-key", f"{ID},{SECRET}",
                               "--config", ""], stderr=subprocess.DEVNULL)
    server.ends_by = signal.SIGKILL
    lib._processes.append(server)
    time.sleep(2)
    fleet.environment = {k: v for k, v in fleet.environment.items() if not k.startswith("AWS_") and "proxy" not in k.lower()}
    fleet.environment.update(AWS_ACCESS_KEY_ID=ID, AWS_SECRET_ACCESS_KEY=SECRET, AWS_EC2_METADATA_DISABLED="true", HOME=fleet.dir)
    place = (bucket, "--parallel", 1) if CONTROL else ("s3://shop/b", "--s3-endpoint", f"http://{address}")
    fleet.start("backup", "backup", "--seed", fleet.seeds, "--rate-mb", 2, "--to", *place)
    sizes = []
    while fleet.running("backup"):
        try:
            sizes.append((time.monotonic(), sum(os.path.getsize(f"{d}/{name}") for d, _, names in os.walk(bucket) for name in names) / 1e6))
        except OSError:
            pass
        time.sleep(0.05)
    need(fleet.processes["backup"].returncode == 0, "the backup failed")
    most = max(later - size for at, size in sizes for then, later in sizes if 0 <= then - at <= 2)
    expect(most < 8, f"with --rate-mb 2, {most:.1f} MB arrived within two seconds, and the command ran for {sizes[-1][0] - sizes[0][0]:.0f} s")
    return f"at most {most:.1f} MB arrived within two seconds"


check(story)
