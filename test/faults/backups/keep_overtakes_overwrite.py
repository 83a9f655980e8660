#!/usr/bin/env python3
"""Every cart is spoilt, and `restore --existing overwrite` begins to put them back, gently.

While it runs, the same backup is restored with `--existing keep`, as the tool advises when a repeated `overwrite` is refused.
Right: if the first restore exits with 0, every cart has the backup's value.
CONTROL=1 leaves the second restore out.
"""
from lib import *



def story():
    fleet, client = small_cluster(8, nodes=5)
    good = save(client, {f"cart:{i}": os.urandom(5000) for i in range(1000)})
    need(fleet.command("backup", "--to", backup := fleet.path("backup")).returncode == 0, "the backup failed")
    save(client, dict.fromkeys(good, "spoilt"))

    def spoilt():
        return [key for key, value in zip(good, client.insist("MGET", *good)) if value != good[key]]

    fleet.start("overwrite", "restore", "--seed", fleet.seeds, "--from", backup, "--existing", "overwrite", "--rate-mb", 0.3)
    need(within(20, lambda: len(spoilt()) < 1000, pause=0.1), "the restore did not begin")
    if not CONTROL:
        done = fleet.command("restore", "--from", backup, "--existing", "keep")
        say("keep:", done.returncode, *done.stdout.splitlines()[-1:], done.stderr.strip())
    need(fleet.running("overwrite"), "the first restore ended too soon")
    code = fleet.processes["overwrite"].wait(90)
    with open(fleet.path("overwrite.log")) as log:
        said = log.read().splitlines()[-1]
    left = spoilt()
    expect(code or not left, f"the overwriting restore exited with 0 and said '{said}', but {len(left)} of 1000 carts are still spoilt")
    return f"it exited with {code}, and {len(left)} carts are spoilt: {said}"


check(story)
