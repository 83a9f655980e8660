#!/usr/bin/env python3
"""Clients move money between accounts by MULTI. A second region follows, and the operator takes backups there, and ships its own feed. There is no fault.

Right: in every backup, and at every moment of that feed, the accounts add up to zero. Or the tools refuse a cluster that follows.
CONTROL=1 takes the backups and moments from the first region.
"""
from feeds import *

ACCOUNTS = [f"account:{i}" for i in range(64)]


def story():
    (east, client), (west, _) = small_cluster(4, nodes=5), small_cluster(8, nodes=5)
    save(client, dict.fromkeys(ACCOUNTS, b"0"))
    feed, own = Feed(east), Feed(west)
    feed.ship()
    feed.await_base()
    own.ship()
    own.await_base()
    west.start("follower", "import", "--seed", west.seeds, "--follow", feed.place)
    need(within(30, lambda: "lag" in log_of(west, "follower")), "the follower does not follow")
    source, moments = (east, feed) if CONTROL else (west, own)
    done, since, backups = threading.Event(), date(), []

    def transfer():
        client = Client(east.client.port)
        while not done.is_set():
            client.pipeline([c for _ in range(20) for a, b in [random.sample(ACCOUNTS, 2)] for c in (("MULTI",), ("DECRBY", a, 5), ("INCRBY", b, 5), ("EXEC",))])
    threading.Thread(target=transfer, daemon=True).start()
    time.sleep(3)
    end = time.monotonic() + 25
    while time.monotonic() < end:
        if source.command("backup", "--to", place := source.path(uuid.uuid4().hex)).returncode == 0:
            backups.append(("--from", place))
        elif not CONTROL:
            time.sleep(1)
    done.set()
    lines = [json.loads(line) for line in moments.changes("--since", since, "--until", "now").stdout.splitlines()]
    dates = sorted({line["ts_ms"] for line in lines})
    times = [("--from", moments.place, "--until", date((ms + 0.5) / 1000)) for ms in random.sample(dates, 10)]
    east.__exit__() if not CONTROL else west.__exit__()
    other, other_client = small_cluster(2, nodes=5)

    def sums(sources):
        for flags in sources:
            restored = other.command("restore", *flags, "--existing", "overwrite")
            if not CONTROL and restored.returncode == 1 and "follows another store" in restored.stderr:
                continue
            need(restored.returncode == 0, restored.stderr)
            yield sum(map(int, other_client.insist("MGET", *ACCOUNTS)))
    of_backups, of_moments = [s for s in sums(backups[:150]) if s], [s for s in sums(times) if s]
    expect(not of_backups + of_moments, f"the accounts do not add up in {len(of_backups)} of {len(backups[:150])} backups {of_backups[:5]}, "
           f"and in {len(of_moments)} of 10 moments {of_moments[:5]}, all with exit 0")
    return f"{len(backups[:150])} backups add up, and 10 moments do or are refused"


check(story, private=True)
