#!/usr/bin/env python3
"""Two full founded cells' running times are an hour apart, so no cell may be added. Sessions are saved for half an hour.
Both cells' planners crash and restart. For about 2 s the status then no longer says that the times differ, and a new machine joins in that moment.
The crash is repeated until the moment comes, which is about every second time.

Right: no lifetime ends early.
Control: the machine joins 10 s after the crash."""
from parted import *


class Fleet14(Skewed):
    def found(self, shards, *flags):
        self.add("a1"), self.add("a1")  # a cell with one machine of a pool makes its newcomers wait
        super().found(shards, *flags)


def story():
    AHEAD.update(["n11", "n13"])
    m = Fleet14(12, founding=("--cell-machines", 6), each=2, cells=2)

    def agree():
        text = m.command("status").stdout
        return text and "running times differ" not in text
    need(within(20, lambda: not agree()), "the cells have one time")
    for name in AHEAD:
        skew.step(m.path(name + ".clock"), 0)
    time.sleep(4)
    client, keys = m.client(), [f"session{i}" for i in range(100)]
    need(all(client.insist("SET", key, "cart", "EX", 1800) == "OK" for key in keys), "SET failed")
    for _ in range(10):
        status = m.status()
        planners = [x["name"] for x in status["machines"] if x["id"] in [cell["planner"] for cell in status["cells"]]]
        m.kill(*planners)
        for name in planners:
            m.restart(name)
        if CONTROL:
            time.sleep(10)
        if CONTROL or within(10, agree, pause=0.1):
            m.add("a1")
            time.sleep(8)
            if CONTROL or len(m.totals()) > 2:
                break
    time.sleep(25)
    replies, cells = [client.insist("GET", key) for key in keys], len(m.totals())
    m.keep()
    expect(None not in replies, f"{replies.count(None)} of {len(keys)} sessions of 30 minutes are gone after {time.time() - m.began:.0f} s, and there are {cells} cells")
    need(set(replies) == {b"cart"}, "some reads failed")
    return f"every session is there, and there are {cells} cells"


check(story, private=True)
