#!/usr/bin/env python3
"""A healthy cluster, and one Go client. A Set's context ends, so it returns ErrUnknown. The program then scans for that key, and does not find it.

Right (the client's ErrUnknown): the write never takes effect after this client's later read of the key, "so a read tells which". So the key stays absent.
Control: the program looks with Get. Needs `go`, and SPOTKV_SOURCE naming a checkout. Nothing is written there."""
from lib import *


def story():
    need(source := os.environ.get("SPOTKV_SOURCE"), "SPOTKV_SOURCE must name a checkout")
    fleet, _ = small_cluster(4)
    helper, own = fleet.path("helper"), os.path.join(os.path.realpath(source), "test/faults/testdata/go_client_scan.go")
    with open(fleet.path("overlay.json"), "w") as overlay:
        json.dump({"Replace": {os.path.join(os.path.realpath(source), "scancheck", "main.go"): own}}, overlay)
    system("go", "build", "-C", os.path.realpath(source), "-overlay", overlay.name, "-o", helper, "./scancheck")
    done = subprocess.run([helper, fleet.addresses(fleet.awake()), "get" if CONTROL else "scan"], capture_output=True, text=True)
    need(done.returncode == 0, f"the helper failed: {done.stderr}")
    given_up, late = map(int, done.stdout.split())
    need(given_up, "no write was given up in time")
    finding = f"{late} of {given_up} writes that got ErrUnknown appeared after the client had found their key absent"
    expect(not late, finding)
    return finding


check(story)
