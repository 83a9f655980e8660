"""A gateway is starved: it runs for 100 ms and then stands still for 550 ms, over and over. Ten clients each send one SET at a time, so no write is ever older than 0.7 s.

Right: no write is refused as stale, since only a pause of 3 s does that (P194).
CONTROL=1 has it stand still for 200 ms.
"""
from lib import *


def story():
    fleet, client = small_cluster(4)
    with Load(client.port, [("SET", f"cart:{i}", "x") for i in range(10)]) as load:
        time.sleep(1)
        since = time.monotonic() + 5
        while time.monotonic() < since + 10:
            fleet.send(signal.SIGSTOP, "gateway")
            time.sleep(0.2 if CONTROL else 0.55)
            fleet.send(signal.SIGCONT, "gateway")
            time.sleep(0.1)
    errors = load.errors(since)
    finding = f"{len(errors)} of {sum(began >= since for began, _, _ in load.calls)} writes failed, and the longest took {load.longest():.1f} s {errors[:1]}"
    expect(not errors, finding)
    return finding


check(story)
