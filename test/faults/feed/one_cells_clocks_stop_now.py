#!/usr/bin/env python3
"""A cluster has two cells, and the wall clocks of one are five minutes ahead. The shipper runs. An order is spoilt.

Right: `changes --until now`, `restore --until now`, `restore --undo` and a move out work. CONTROL=1 leaves the clocks alone.
"""
import skew
from feeds import *


def story():
    east = skew.Clocks()
    east.spot(range(1, 13), pools=6)
    east.found(4, "--cells", 2)
    client, feed, server = east.gateway(), Feed(east), Valkey(settings="appendonly no\n")
    feed.ship()
    feed.await_base()
    orders = save(client, {f"order:{i}": b"paid" for i in range(30)})
    time.sleep(2)
    noted = date()
    east.clocks(0 if CONTROL else 300, *[m["name"] for m in east.status()["machines"] if m.get("cell", 0) == 1])
    time.sleep(15)
    save(client, {key: b"spoilt" for key in orders})
    results = {"changes --until now": feed.changes("--since", "start", "--until", "now", seconds=25),
               "restore --until now": feed.restore(east, "--until", "now", "--existing", "overwrite")}
    expect(b"paid" not in client.insist("MGET", *orders), "`restore --until now` lacks acknowledged writes")
    results["restore --undo"] = feed.restore(east, "--until", noted, "--match", "order:*", "--undo")
    spoilt = client.insist("MGET", *orders).count(b"spoilt")
    words = "export", "--seed", east.seeds, "--follow", f"redis://127.0.0.1:{server.port}"
    east.start("export", *words)
    need(within(30, lambda: "lag" in log_of(east, "export")), f"the export says {log_of(east, 'export')[-400:]}")
    for i in range(100):
        save(client, {f"late:{i}": b"paid"})
    results["export --cut-over"] = east.spotkv(*words, "--cut-over", seconds=90)
    wrong = [f"`{name}` says: {done.stderr[-150:]}" for name, done in results.items() if done.returncode]
    expect(not wrong and not spoilt, f"{spoilt} orders stay spoilt; " + "; ".join(wrong))
    return "all four work"


check(story, private=True)
