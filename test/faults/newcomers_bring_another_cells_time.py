#!/usr/bin/env python3
"""Two cells are founded while half of the wall clocks are an hour ahead, so one cell's running time is too. The clocks are then mended.
Sessions are saved for half an hour. The cell that is behind loses four of its six machines with notice, and so asks the other for help. Replacements then join it.

Right: times that are far apart stay so, and no lifetime ends early.
Control: the cell loses nothing, and the same machines join."""
import skew
from cells import *

AHEAD = {f"n{i}" for i in range(1, 12, 2)}


class Skewed(Cells):
    def start(self, name, *words, **variables):
        skew.step(self.path(name + ".clock"), 3600 if name in AHEAD else 0)
        with open(self.path(name + ".log"), "a") as log:
            p = skew.popen([self.binary, *map(str, words)], self.path(name + ".clock"), netns=f"/run/netns/{name}",
                           stdin=subprocess.DEVNULL, stdout=log, stderr=log, env={**self.environment, **variables})
        p.ends_by, self.processes[name] = signal.SIGKILL, p
        lib._processes.append(p)


def story():
    m = Skewed(12, founding=(), each=2, cells=2)
    need(within(20, lambda: "running times differ" in m.command("status").stdout), "the cells have one time")
    for name in AHEAD:
        skew.step(m.path(name + ".clock"), 0)
    time.sleep(4)
    client, keys = m.client(name="impatient:unordered"), [f"session{i}" for i in range(100)]
    need(all(client.insist("SET", key, "cart", "EX", 1800) == "OK" for key in keys), "SET failed")
    doomed = min(m.cell(0), m.cell(1), key=lambda names: len(AHEAD.intersection(names)))[:int(E("LOSE", 4))]
    if not CONTROL:
        m.reclaim(doomed, 15)
    time.sleep(20)
    for name in doomed:
        m.add(m.pool(name))
    time.sleep(25)
    replies = [client.insist("GET", key) for key in keys]
    expect(None not in replies, f"{replies.count(None)} of {len(keys)} sessions of 30 minutes are gone after one")
    need(set(replies) == {b"cart"}, "some reads failed")
    return "every session is there"


check(story, private=True)
