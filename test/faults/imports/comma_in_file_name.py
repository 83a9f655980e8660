#!/usr/bin/env python3
"""An export is saved as "dump Jan 5, 2027.rdb", and `import --verify-only` is given that name.

Right: it reads the file.
Control: the name has no comma.
"""
import sys

sys.dont_write_bytecode = True
from lib import *


def story():
    fleet, client = small_cluster(1, nodes=5)
    save(client, {"cart": b"full"})
    file = fleet.path("dump Jan 5 2027.rdb" if CONTROL else "dump Jan 5, 2027.rdb")
    need(fleet.command("export", "--to", file).returncode == 0 and os.path.exists(file), "the export failed")
    done = fleet.spotkv("import", "--verify-only", "--from", file)
    expect(done.returncode == 0, f"the file is not read: {done.stderr}")
    return "the file is read"


check(story)
