#!/usr/bin/env python3
"""The first command of a planned cut-over has ended the feed. The operator then runs `import --abandon` on the first cluster and the second command
on the other, in either order.

Right: whichever comes second is refused, and only one cluster takes writes. CONTROL=1 runs only the first of the two.
"""
from feeds import *


def once(order):
    (east, first), (west, second) = small_cluster(2, nodes=5), small_cluster(2, nodes=5)
    with east, west:
        feed = Feed(east)
        feed.ship()
        feed.await_base()
        west.start("follower", "import", "--seed", west.seeds, "--follow", feed.place)
        need(within(30, lambda: "lag" in log_of(west, "follower")), "the follower does not follow")
        need((done := east.command("backup", "--to", feed.place, "--cut-over")).returncode == 0, done.stderr)
        steps = {"abandon": lambda: east.command("import", "--abandon"), "open": lambda: west.command("import", "--follow", feed.place, "--cut-over")}
        need((done := steps[order[0]]()).returncode == 0, done.stderr)
        if not CONTROL:
            expect((done := steps[order[1]]()).returncode == 1, f"the second command exits with {done.returncode}: {done.stdout}")
            say(done.stderr)
        replies = [str(client.insist("SET", "stock", 1, seconds=3))[:8] for client in (first, second)]
        expect(replies == (["OK", "READONLY"] if order[0] == "abandon" else ["READONLY", "OK"]), f"writes get {replies}")
        return "one cluster takes writes"


check(lambda: every_case({" and then ".join(order): lambda order=order: once(order) for order in (("abandon", "open"), ("open", "abandon"))}))
