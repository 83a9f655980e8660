#!/usr/bin/env python3
"""The source has a hash that is too large for DUMP, and some of its fields expire during a cut-over. It needs Valkey 9.
EVERY_MS (100) is the time between two expiries. They end after 25 s, and a failed cut-over is then tried again.

Right: the first cut-over succeeds, since the follower is exact. CONTROL=1 waits until no field is left to expire."""
from following import Follower, Server
from lib import *

EVERY_MS, SECONDS = int(os.environ.get("EVERY_MS", 100)), 25


def story():
    fleet, client = small_cluster(4, nodes=5, memory_mb=512)
    source = Server(fleet)
    for at in range(0, 30000, 1000):
        source.ask.pipeline([("HSET", "sessions", i, os.urandom(1400)) for i in range(at, at + 1000)])
    follower = Follower(fleet, "--follow", source.url).start()
    follower.catch_up()
    need((done := follower.beside("--compare")).returncode == 0, done.stderr)
    source.ask.pipeline([("HPEXPIRE", "sessions", i * EVERY_MS, "FIELDS", 1, i) for i in range(1, SECONDS * 1000 // EVERY_MS)])
    calm = time.monotonic() + SECONDS + 2
    if CONTROL:
        time.sleep(max(0, calm - time.monotonic()))
    began, first = time.monotonic(), follower.beside("--cut-over")
    say(f"after {time.monotonic() - began:.1f} s:", first.stdout, first.stderr)
    if first.returncode == 0:
        time.sleep(max(0, calm - time.monotonic()))
        expect(client.insist("HLEN", "sessions") == source.ask("HLEN", "sessions"), "the hashes differ after the cut-over")
        return "the first cut-over succeeded"
    time.sleep(max(0, calm - time.monotonic()))
    follower.catch_up()
    later = [follower.beside(step) for step in ("--compare", "--cut-over")]
    raise Wrong(f"the cut-over failed. With the source at rest, --compare exits {later[0].returncode} and --cut-over {later[1].returncode}: {later[1].stderr[-120:]}")


check(story)
