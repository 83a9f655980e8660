#!/usr/bin/env python3
"""A seventh machine is imaged as it joins. Two others are then drained, so that it votes in every shard. Every key is overwritten.
All lose power, and return, the seventh on its image.

Right: the shards that lack that voter wait, and no read gives an overwritten value. The status blames no silent machine, and the `recover` that it advises brings back every value.
Control: it returns on its own disk, and every shard serves by itself.
"""
from cells import *

lib.TIME_LIMIT = 240


def story():
    m = Cells(12, founding=("--cell-machines", 0))
    keys, everyone = list(some_keys(m, 60)), m.machines()
    time.sleep(6)
    late = m.add("a3")
    need(within(10, lambda: late in m.held()), "the new machine did not join")
    m.freeze(late)
    take_image(m.path(late), m.path("image"))
    m.wake(late)
    need((done := m.spotkv("drain", "--seed", m.seeds, *everyone[:2], seconds=80)).returncode == 0, f"drain said {done.stderr}")
    saved = save(m.client(), dict.fromkeys(keys, b"new"))
    time.sleep(3)
    m.cut_power(everyone + [late], {} if CONTROL else {late: m.path("image")})
    if not CONTROL:
        need(within(40, lambda: "spotkv recover" in m.command("status").stdout), f"no shard waits: {m.health()}")
        replies = m.client().pipeline([("GET", key) for key in keys])
        expect(all(reply == b"new" or isinstance(reply, Err) for reply in replies), "a read gave an overwritten value")
        expect("silent machines" not in m.command("status").stdout, "the status blames silent machines, though all answer")
        done = m.command("recover", "--all-silent", "--accept-data-loss")
        expect(done.returncode == 0, f"recover said {done.stderr[-300:]}")
    expect_saved(m.client(), saved, 60, "at the end")
    return "nothing wrong was served, and every value is back"


check(story, private=True)
