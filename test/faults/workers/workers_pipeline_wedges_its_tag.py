"""Shards are parked. Connections each send a long pipeline on RQ's keys, time out, and close.
Other clients read those keys through the same gateway. Then machines come, and they read and write them again.

Right: the reads are served while parked, and everything afterwards. Wrong: they get no answer.
CONTROL=1 sends short pipelines. COMMANDS is a pipeline's length. FAULT=stall pauses three nodes in place of the parking."""
import lib
from lib import *

E = os.environ.get
KEYS, COMMANDS, STALL = [f"cart{i}" for i in range(int(E("WORKERS", 8)))], 10 if CONTROL else int(E("COMMANDS", 40_000)), E("FAULT") == "stall"


def for_each(do):
    results = {}
    threads = [threading.Thread(target=lambda key=key: results.update({key: do(key)}), daemon=True) for key in KEYS]
    [t.start() for t in threads], [t.join() for t in threads]
    return {key: reply for key, reply in results.items() if isinstance(reply, Err)}


def story():
    lib._environment["GOMAXPROCS"] = "2"
    fleet, client = small_cluster(4, nodes=5)
    if STALL:
        fleet.freeze("n3", "n4", "n5")
    else:
        fleet.send(signal.SIGTERM, "n3", "n4", "n5")
        need(within(60, lambda: all(isinstance(client("SET", k, "x"), Err) for k in range(30))), "not all shards parked")

    def give_up(key):
        worker = Client(client.port, timeout=5, patient=True)
        worker.pipeline([("CLIENT", "SETINFO", "LIB-NAME", "redis-py")])
        with worker.socket, worker.file:
            worker.pipeline([("SET", f"rq:{{{key}}}{i}", "x" * 500) for i in range(COMMANDS)])
    for_each(give_up)
    time.sleep(5)
    failed = {} if STALL else {"GET while parked": for_each(lambda key: Client(client.port, 8)("GET", key))}
    fleet.wake("n3", "n4", "n5") if STALL else fleet.spot(range(6, 9))
    need(within(40, lambda: all(client("SET", k, "x") == "OK" for k in range(30))), "the shards take no writes")
    time.sleep(10)
    failed["GET 10 s after the outage"] = for_each(lambda key: Client(client.port, 6)("GET", key))
    failed["SET after that"] = for_each(lambda key: Client(client.port, 6)("SET", key, "new"))
    expect(not any(failed.values()), f"these failed: {failed}")
    return "every read and write was served"


check(story)
