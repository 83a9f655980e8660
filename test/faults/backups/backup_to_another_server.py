#!/usr/bin/env python3
"""The name in --s3-endpoint leads the nodes to another server than the command, as a site's own DNS can. Both have the bucket and the key.

Right: a backup that exits with 0 can be read back from one of the two. CONTROL=1 has the name mean one server. Needs `rclone`.
"""
import lib
from lib import *

CONTROL = CONTROL or os.environ.get("CONTROL") == "1"


def story():
    fleet, hosts = Fleet(), {"near": "127.0.0.2", "far": "127.0.0.3"}
    fleet.environment = {k: v for k, v in fleet.environment.items() if not k.startswith("AWS_") and "proxy" not in k.lower()}
    fleet.environment.update(AWS_ACCESS_KEY_ID="dummy-id", AWS_SECRET_ACCESS_KEY="dummy-secret", AWS_EC2_METADATA_DISABLED="true", HOME=fleet.dir)
    for site, host in hosts.items():
        os.makedirs(fleet.path(site + "/shop"))
        with open(fleet.path(site + ".hosts"), "w") as file:
            file.write(f"{host} s3.test\n")
        server = subprocess.Popen(["rclone", "serve", "s3", fleet.path(site), "--addr", host + ":9000", "--auth-key", "dummy-id,dummy-secret", "--config", ""],
                                  stderr=subprocess.DEVNULL)
        server.ends_by = signal.SIGKILL
        lib._processes.append(server)
    mount("--bind", fleet.path("near.hosts" if CONTROL else "far.hosts"), "/etc/hosts")
    fleet.spot(range(5))
    fleet.found(4)
    save(fleet.gateway(), {f"cart:{i}": "tea" for i in range(100)})

    def at(site, *words):
        return subprocess.run(["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', fleet.path(site + ".hosts"), lib._binary,
                               *words, "s3://shop/nightly", "--s3-endpoint", "http://s3.test:9000"], env=fleet.environment, capture_output=True, text=True)

    if (done := at("near", "backup", "--seed", fleet.seeds, "--to")).returncode:
        need(not CONTROL, done.stderr)
        return "the backup failed"
    checks = [at(site, "restore", "--verify-only", "--from") for site in hosts]
    expect(any(c.returncode == 0 for c in checks), f"the backup exited with 0, and neither server has it: {[c.stderr for c in checks]}")
    return "the backup can be read"


check(story, private=True)
