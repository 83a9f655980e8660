#!/usr/bin/env python3
"""The wall clocks of one of two cells are 60 ms ahead. A client writes to each shard in turn, and awaits each reply. Some writes cross shards.

Right: no write is dated before an earlier one, so no time has a later write without an earlier.
CONTROL=1 leaves the clocks alone. GATEWAYS=2 sends the writes through two gateways in turn.
"""
import skew
from feeds import *

WRITES = 600


def story():
    skew.in_nanoseconds()
    fleet = skew.Clocks()
    fleet.spot(range(1, 13), pools=6)
    fleet.found(4, "--cells", 2)
    fleet.clocks(0 if CONTROL else 60_000_000, *[m["name"] for m in fleet.status()["machines"] if m.get("cell", 0) == 1])
    clients = []
    for i in range(int(os.environ.get("GATEWAYS", 1))):
        clients.append(fleet.gateway())
        fleet.processes[f"gateway{i}"] = fleet.processes.pop("gateway")
    keys, feed = fleet.key_of_each_shard(4), Feed(fleet)
    feed.ship()
    feed.await_base()
    time.sleep(2 if CONTROL else 30)  # the cell's date follows its wall clocks by half a millisecond a second
    since = date(time.time() - 1)
    for n in range(WRITES):
        some = random.sample(keys, 2 if n % 5 == 0 else 1)
        need((reply := clients[n % len(clients)]("MSET", *[word for key in some for word in (key, n)])) == "OK", f"a write got {reply}")
    need((done := feed.changes("--since", since, "--until", "now")).returncode == 0, done.stderr)
    dates = {int(line["after"]): line["ts_ms"] for line in map(json.loads, done.stdout.splitlines())}
    expect(len(dates) == WRITES, f"`--until now` has {len(dates)} of {WRITES} writes")
    falls = [n for n in range(1, WRITES) if dates[n] < dates[n - 1]]
    if not falls:
        return "each write is dated no earlier than the last"
    worst = max(falls, key=lambda n: dates[n - 1] - dates[n])
    other, client = small_cluster(1, nodes=5)
    need((done := feed.restore(other, "--until", date((dates[worst] + 0.5) / 1000))).returncode == 0, done.stderr)
    expect(False, f"{len(falls)} writes are dated before the last, by up to {dates[worst - 1] - dates[worst]} ms. At the time of write {worst} the keys are {client.insist('MGET', *keys)}")


check(story, private=True)
