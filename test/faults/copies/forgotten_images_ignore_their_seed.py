#!/usr/bin/env python3
"""Six machines are imaged, and then reclaimed with notice. Six more of the same cell take their shards, and are replaced in turn,
so that no live machine has known the first six.
Every key is overwritten. The images are started with a live node among their seeds, as the guarantees ask, and so are gateways whose seeds are the first six.
Nothing is cut, paused or restarted, and every true voter answers throughout.

Right: no overwritten value is read, and no confirmed write is lost.
Control: the six return on their current disks.
"""
from cells import *


def replace(m, names):
    new = [m.add(pool) for pool in POOLS]
    time.sleep(2)
    m.notices.update({m.ip[name]: int(time.time() + 15) for name in names})
    time.sleep(15)
    m.kill(*names)
    m.notices.clear()
    return new


def story():
    m = Cells(12, founding=())
    keys, old = list(some_keys(m, 24)), m.machines()
    time.sleep(6)
    m.freeze(*old)
    for name in old:
        take_image(m.path(name), m.path(name + ".image"))
    m.wake(*old)
    new = replace(m, old)
    time.sleep(20)
    new = replace(m, new)
    need(within(20, m.healthy), m.health())
    save(m.client(), {key: b"new" for key in keys})

    for name in [] if CONTROL else old:
        revert(m.path(name), m.path(name + ".image"))
    for name in old:
        m.node(name, *m.place[name], at=m.address[name], seeds=m.addresses(old[:2] + new[:1]))
    m.some_seeds = lambda: m.addresses(old)
    for gate in (gates := ["g1", "g2", "g3"]):
        m.gate(gate)
    stale, confirmed, began = [], {key: set() for key in keys}, time.monotonic()

    def use(gate):
        client = m.client(gate)
        while time.monotonic() < began + 12:
            key, item = random.choice(keys), os.urandom(8)
            if not isinstance(reply := client("GET", key), Err) and reply != b"new":
                stale.append(time.monotonic() - began)
            if client("SADD", key + ":set", item) == 1:
                confirmed[key].add(item)
            time.sleep(0.05)

    threads = [threading.Thread(target=use, args=(gate,), daemon=True) for gate in gates * 2]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    found = {key: m.client().insist("SMEMBERS", key + ":set") for key in keys}
    need(not any(isinstance(reply, Err) for reply in found.values()), "the sets cannot be read")
    lost, total = sum(len(confirmed[key] - set(found[key])) for key in keys), sum(map(len, confirmed.values()))
    expect(not stale and not lost, f"{len(stale)} reads gave an overwritten value, until {max(stale, default=0):.1f} s after the start, and {lost} of {total} confirmed writes are gone")
    return f"no read was stale, and all {total} confirmed writes are there"


check(story, private=True)
