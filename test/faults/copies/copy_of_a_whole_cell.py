#!/usr/bin/env python3
"""Six machines are imaged and keep running, and every key is overwritten. The images are started at new addresses behind a cut,
with each other and the originals as seeds. Then the cut heals, while a client reads and writes through the gateway that ran throughout.
With the argument `outage` the originals lose power first, and return.

Right: the images elect nobody, no read gives an overwritten value, and 60 s later every gateway serves all that was confirmed.
Control: the images are not started.
"""
from cells import *

lib.TIME_LIMIT = 240


def story():
    m = Cells(6, founding=("--cell-machines", 0))
    keys, originals = list(some_keys(m, 60)), m.machines()
    copies = [name + "c" for name in originals]
    time.sleep(6)
    m.freeze(*originals)
    for name, copy in zip(originals, copies):
        shutil.copytree(m.path(name), m.path(copy))
    m.wake(*originals)
    time.sleep(2)
    saved = save(m.client(), dict.fromkeys(keys, b"new"))

    addresses = [m.network(copy) + ":7000" for copy in copies]
    m.cut(copies)
    for name, copy, at in [] if CONTROL else zip(originals, copies, addresses):
        m.node(copy, *m.place[name], at=at, seeds=",".join(addresses + [m.addresses(originals)]))
    expect(CONTROL or not within(20, lambda: m.healthy(seeds=",".join(addresses))), "the images elected")
    if "outage" in sys.argv:
        m.cut_power(originals, {})
    expect_saved(m.client(), saved, 30, "before the cut heals")

    m.heal()
    client, began, wrong, failed, turn = m.client(), time.monotonic(), [], [], 0
    while (now := time.monotonic() - began) < 60:
        turn += 1
        replies = client.pipeline([("GET", key) for key in keys]) if turn % 2 else [client("GET", key) for key in keys[:12]]
        if (written := client("SET", f"later{turn}", "new")) == "OK":
            saved[f"later{turn}"] = b"new"
        wrong += [now for reply in replies if reply != b"new" and not isinstance(reply, Err)]
        failed += [now for reply in replies + [written] if isinstance(reply, Err)]
        time.sleep(0.02)
    m.keep()
    expect(not wrong, f"{len(wrong)} reads gave an overwritten value, from {min(wrong, default=0):.1f} to {max(wrong, default=0):.1f} s after the cut healed")
    m.gate("g2")
    for gate in "g0", "g2":
        expect_saved(m.client(gate), saved, 10, f"through {gate}, a minute after the cut healed")
    return f"both gateways serve every confirmed value. {len(failed)} requests failed, the last after {max(failed, default=0):.0f} s, and {m.health()}"


check(story, private=True)
