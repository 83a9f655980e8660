"""Celery tasks have finished, and their results are stored. Then every shard parks, and programs ask for them with get(timeout=3).

Right: each gets its result, since a parked shard serves reads. Wrong: get() neither answers nor times out.
CONTROL=1 parks nothing. It needs Celery."""
import lib
from lib import *

APP = """
import celery, sys
app = celery.Celery(broker=sys.argv[1], backend=sys.argv[1])
if sys.argv[2] == "store":
    for n in range(4):
        app.backend.mark_as_done(f"order-{n}", "cooked")
else:
    print("asking", flush=True)
    print(app.AsyncResult(sys.argv[2]).get(timeout=3), flush=True)
"""


def story():
    lib._environment["GOMAXPROCS"] = "2"
    fleet, client = small_cluster(4, nodes=5)
    url = f"redis://127.0.0.1:{client.port}/0"
    system(sys.executable, "-c", APP, url, "store")
    if not CONTROL:
        fleet.send(signal.SIGTERM, "n3", "n4", "n5")
        need(within(60, lambda: all(isinstance(client("SET", k, "x"), Err) for k in range(30))), "not all shards parked")
    need(all(b"cooked" in client.insist("GET", f"celery-task-meta-order-{n}") for n in range(4)), "a plain GET does not find the results")
    for n in range(4):
        p = subprocess.Popen([sys.executable, "-c", APP, url, f"order-{n}"], stdout=open(fleet.path(f"app{n}"), "w"), stderr=subprocess.STDOUT)
        p.ends_by = signal.SIGKILL
        lib._processes.append(p)
    said = lambda: [open(fleet.path(f"app{n}")).read() for n in range(4)]
    need(within(30, lambda: all("asking" in s for s in said())), "the programs do not run")
    within(20, lambda: all("cooked" in s for s in said()))
    stuck = [s[-200:] for s in said() if "cooked" not in s]
    expect(not stuck, f"after 20 s, {len(stuck)} of 4 calls of get(timeout=3) have no result, though a plain GET reads it: {stuck}")
    return "each get() had its result"


check(story)
