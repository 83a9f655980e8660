"""One pipeline renames a hash of 18 MB, and then sets its field `state` to `placed` and to `paid`. A consumer reads with --keyed. There is no fault.

Right: every command has its own lines, also in a pipeline, so the consumer sees both states. CONTROL=1 has a hash of 1 MB.
"""
from feeds import *


def story():
    fleet, client = small_cluster(1, nodes=5, memory_mb=512)
    feed = Feed(fleet)
    for n in range(25 if CONTROL else 450):
        need(client.insist("HSET", "{a}next", n, "v" * 40000) == 1, "HSET failed")
    feed.ship()
    feed.await_base()
    since = date()
    replies = client.pipeline([("RENAME", "{a}next", "{a}top"), ("HSET", "{a}top", "state", "placed"), ("HSET", "{a}top", "state", "paid")])
    need(replies == ["OK", 1, 0], f"the pipeline got {replies}")
    need((done := feed.changes("--since", since, "--until", "now", "--keyed")).returncode == 0, done.stderr)
    seen = [state for state in ("placed", "paid") if state in done.stdout]
    expect(len(seen) == 2, f"the feed's lines have only {seen}")
    return "the feed has both states"


check(story)
