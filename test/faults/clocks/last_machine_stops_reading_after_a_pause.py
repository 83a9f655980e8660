"""The last machine of a cell answers no read again, once it has been paused for 1.5 s or restarted.

One on-demand machine holds the anchors of five spot machines. All spot machines go with notice, and the parked shards serve reads (P29, P31).
The on-demand node is then paused for 1.5 s. FAULT=restart stops it by SIGUSR1 and starts it again, and FAULT=crash by SIGKILL, with /dev/shm kept.
Right: reads go on. Wrong: WAIT (40) s later every read still fails.

CONTROL=1 leaves the node alone.
"""
from cells import *

FAULT, WAIT = E("FAULT", "pause"), float(E("WAIT", 40))
lib.TIME_LIMIT = int(WAIT) + 180


def story():
    m = Cells(4, founding=("--cell-machines", 0), pools=POOLS[:5], on_demand=1)
    saved, spot, last = some_keys(m, 20), m.machines(*POOLS), m.machines("a-od")[0]
    time.sleep(5)
    m.reclaim(spot, 30)
    need(within(40, lambda: not set(spot) & set(m.address)), "the spot machines did not go")
    time.sleep(4)
    need(not (trouble := unread(m.client(), saved)), f"before the fault, {trouble}")
    say("the last machine serves every key:", m.status().get("shards"))
    if CONTROL:
        pass
    elif FAULT == "pause":
        m.freeze(last)
        time.sleep(1.4)
        m.wake(last)
    else:
        m.send(signal.SIGUSR1 if FAULT == "restart" else signal.SIGKILL, last)
        m.processes[last].wait(30)
        m.node(last, *m.place[last], at=m.address[last], seeds=m.address[last])
    began = time.monotonic()
    time.sleep(3)
    if within(WAIT, lambda: not unread(m.client(), saved)):
        return f"every key is read {time.monotonic() - began:.0f} s later"
    trouble = unread(m.client(), saved)
    m.show()
    raise Wrong(f"{time.monotonic() - began:.0f} s after the {FAULT}, {trouble}")


check(story, private=True)
