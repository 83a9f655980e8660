#!/usr/bin/env python3
"""As in a bad upgrade, a restarted node crashes UP seconds (0.5) after each start, and is started again a second later, as
by the package's unit. It is the one that ranks first as planner. The operator's loop runs `spotkv wait --machine` on it.

Right: that fails, since the machine has never answered for three seconds. Five tries of 15 s each.
Control: another node than the planner crashes in the same way.
"""
from lib import *

UP, DOWN = float(os.environ.get("UP", 0.5)), float(os.environ.get("DOWN", 1))


def story():
    fleet = Fleet(memory_mb=128)
    names = fleet.spot(range(1, int(os.environ.get("NODES", 6)) + 1))
    fleet.found(16)
    client = fleet.gateway()
    save(client, {f"cart:{i}": b"x" for i in range(100)})
    status = fleet.status()
    looper = next(m["name"] for m in status["machines"] if (m["id"] == status["cells"][0]["planner"]) != CONTROL)
    seeds, stopping, starts = fleet.addresses(n for n in names if n != looper), threading.Lock(), []

    def loop():
        while True:
            with stopping:
                fleet.kill(looper)
                time.sleep(DOWN)
                fleet.node(looper, *fleet.place[looper], at=fleet.address[looper], seeds=seeds)
                starts.append(1)
            time.sleep(UP)
    threading.Thread(target=loop, daemon=True).start()
    passed = 0
    try:
        with Load(client.port, [lambda: ("INCR", f"c{random.randrange(200)}")] * int(os.environ.get("LOAD", 4))):
            time.sleep(2)
            for _ in range(5):
                began, before = time.monotonic(), len(starts)
                done = fleet.command("wait", "--machine", looper, "--timeout", "15s", seeds=seeds)
                mine = [(m["replicas"], m.get("standbys", 0)) for m in fleet.status(seeds=seeds).get("machines", []) if m["name"] == looper]
                say(f"exit {done.returncode} after {time.monotonic() - began:.1f} s and {len(starts) - before} crashes; replicas and standbys {mine}")
                passed += done.returncode == 0
    finally:
        stopping.acquire()
    expect(not passed, f"`wait --machine {looper}` succeeded {passed} times of 5, while that node never ran for more than {UP} s")
    return "it never succeeded"


check(story)
