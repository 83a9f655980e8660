#!/usr/bin/env python3
"""A healthy cluster, and one Go client. A goroutine is saving a cart when a newer cart supersedes it: the program cancels
that goroutine's context, saves the new cart, and reads it back. The cancelled call returns ErrUnknown.

Right (docs/clients.md): a context that ends gives the write up, and such a write never lands after the same client's
later write. So the read gives the new cart.
Control: the program also waits for the cancelled call to return, before it saves the new cart.
Needs `go`, and SPOTKV_SOURCE naming a checkout, whose client go_client_cancel.go is built with. Nothing is written there.
"""
import sys

sys.dont_write_bytecode = True
from lib import *


def story():
    need(source := os.environ.get("SPOTKV_SOURCE"), "SPOTKV_SOURCE must name a checkout")
    fleet, _ = small_cluster(4)
    helper, own = fleet.path("helper"), os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "testdata", "go_client_cancel.go")
    with open(fleet.path("overlay.json"), "w") as overlay:
        json.dump({"Replace": {os.path.join(os.path.realpath(source), "cancelcheck", "main.go"): own}}, overlay)
    system("go", "build", "-C", os.path.realpath(source), "-overlay", overlay.name, "-o", helper, "./cancelcheck")

    def carts_of(size, tries):
        done = subprocess.run([helper, fleet.addresses(fleet.awake()), str(size), str(tries), "after-return" if CONTROL else "at-once"],
                              capture_output=True, text=True)
        need(done.returncode == 0, f"the helper failed: {done.stderr}")
        given_up, overwritten = map(int, done.stdout.split())
        need(given_up, "no write was cancelled in time")
        expect(not overwritten, f"{overwritten} of {given_up} cancelled writes overwrote the later, confirmed one")
        return f"none of {given_up} cancelled writes came later"

    return every_case({f"{size} bytes": lambda s=size, t=tries: carts_of(s, t) for size, tries in ((100, 4000), (40_000, 1000), (300_000, 300))})


check(story)
