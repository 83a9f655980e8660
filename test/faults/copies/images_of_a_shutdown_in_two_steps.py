#!/usr/bin/env python3
"""Five nodes are shut down with SIGTERM, two first and then three. The three are imaged. All five start again, and every key is overwritten.
Then the three are killed, and start from their images with all five as seeds. The other two keep running, and have every write.
With the argument `away` those two lose power at that moment, and return 12 s later.

Right: no read gives an overwritten value, through the old gateway or a new one. Reads may fail.
Control: all five get SIGTERM at once."""
from cells import *


def story():
    m = Cells(6, founding=("--cell-machines", 0), pools=POOLS[:5])
    saved, names = some_keys(m, 12), m.machines()
    first, imaged = names[:2], names[2:]

    def start(some, rebooted=False):
        for mark in glob.glob("/dev/shm/*/*") if rebooted else []:
            os.remove(mark)
        for name in some:
            m.node(name, *m.place[name], at=m.address[name], seeds=m.addresses(names))
    time.sleep(4)
    for group in [names] if CONTROL else [first, imaged]:
        m.send(signal.SIGTERM, *group)
        need(within(45, lambda: not set(group) & set(m.awake())), "nodes outlived their notice")
        time.sleep(4)
    for name in imaged:
        take_image(m.path(name), m.path(name + "c"))
    start(names, rebooted=True)
    need(within(30, m.healthy), f"after the shutdown {m.health()}")
    save(m.client(), dict.fromkeys(saved, b"new"))
    time.sleep(3)
    away = first if "away" in sys.argv else []
    m.kill(*imaged, *away)
    for name in imaged:
        revert(m.path(name), m.path(name + "c"))
    start(imaged, rebooted=bool(away))
    m.gate("g1")
    stale, end = {"g0": 0, "g1": 0}, time.monotonic() + 22

    def read(gate, key):
        client = m.client(gate)
        while time.monotonic() < end:
            if (reply := client("GET", key)) != b"new" and not isinstance(reply, Err):
                stale[gate] += 1
            time.sleep(0.05)
    for gate in stale:
        for key in saved:
            threading.Thread(target=read, args=(gate, key), daemon=True).start()
    time.sleep(12)
    start(away)
    time.sleep(11)
    m.keep()
    last = m.client("g1", "impatient:unordered").pipeline([("GET", key) for key in saved])
    state = f"In the end {last.count(b'new')} of {len(last)} keys are right, {sum(isinstance(r, Err) for r in last)} fail, and {m.health()}"
    expect(not any(stale.values()), f"{stale['g0']} reads through the old gateway and {stale['g1']} through the new one gave an overwritten value. {state}")
    return f"no read was stale. {state}"


check(story, private=True)
