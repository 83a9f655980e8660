"""A patient connection sends one pipeline: RPUSH to a list that is
full, and then DEL of it. For 4 s the nodes' packets do not reach the gateway.

Right: the list is gone, since the DEL came last. Wrong: the RPUSH takes effect after the DEL.
CONTROL=1 leaves the cut out. It needs what cross_history.py does."""
import os

import lib

exec(open(os.path.join(os.path.dirname(lib.__file__), "cross_history.py")).read().rpartition("check(story")[0])


def refused_write():
    c = Cloud()
    for pool in range(5):
        c.add(pool)
    c.found(1)
    c.gate("g0")
    time.sleep(2)
    worker = Client(0)
    worker.socket = socket.create_connection((c.ip["g0"], 6379), 60)
    worker.file = worker.socket.makefile("rb")
    worker.pipeline([("AUTH", PASSWORD), ("CLIENT", "SETNAME", "patient"), ("LLEN", "rq:queue:default")])
    for trial in range(1, 4):
        need([worker("RPUSH", "log", *["x"] * 50_000) for _ in range(40)][-1] == 2_000_000, "the list is not full")
        time.sleep(1)
        c.cut([] if CONTROL else [(node, "g0") for node in c.nodes()])
        healer = threading.Timer(4, c.heal)
        healer.start()
        replies = worker.pipeline([("RPUSH", "log", "earlier"), ("DEL", "log")])
        healer.join()
        expect((value := worker.insist("LRANGE", "log", 0, 1)) != [b"earlier"], f"in trial {trial}, RPUSH and then DEL gave {replies}, and the key holds {value!r:.40}")
        worker.insist("DEL", "log")
    return "the RPUSH never came last in 3 trials"


check(refused_write, private=True)
