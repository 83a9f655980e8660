#!/usr/bin/env python3
"""10,000 goroutines share one Go client, and each repeats INCR with a context of 3 s. Another reads a different key. No fault.

Right: on one key no call fails, and they are served at least half as fast as on a key each.
Control: both runs have a key for each goroutine.
Needs `go`, and SPOTKV_SOURCE naming a checkout, whose client go_client_crowd.go is built with. Nothing is written there.
"""
import sys

sys.dont_write_bytecode = True
from lib import *


def story():
    need(source := os.environ.get("SPOTKV_SOURCE"), "SPOTKV_SOURCE must name a checkout")
    fleet, _ = small_cluster(8)
    helper, own = fleet.path("helper"), os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "testdata", "go_client_crowd.go")
    with open(fleet.path("overlay.json"), "w") as overlay:
        json.dump({"Replace": {os.path.join(os.path.realpath(source), "crowdcheck", "main.go"): own}}, overlay)
    system("go", "build", "-C", os.path.realpath(source), "-overlay", overlay.name, "-o", helper, "./crowdcheck")

    def run(keys):
        said = subprocess.run([helper, fleet.addresses(fleet.awake()), "10000", str(keys)], capture_output=True, text=True).stdout
        need(said, "the helper failed")
        return json.loads(said)

    spread, hot = run(10000), run(10000 if CONTROL else 1)
    finding = f"a second, on many keys: {spread}; on one: {hot}"
    expect(not hot["failed"] and hot["served"] >= spread["served"] / 2, finding)
    return finding


check(story)
