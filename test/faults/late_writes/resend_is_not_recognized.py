"""A client sends a long pipeline of INCRs. Like go-redis with a timeout of 3 s, it then closes, and sends it again to the same gateway, on the next connection of its pool.

CASE=blpop: the first connection had served a BLPOP before, and three nodes stall for 3.5 s. Control: it had not.
CASE=pause: the gateway stands still for 7 s, so that there are two resends. Control: for 3.5 s.
Right: no key is counted twice."""
from lib import *

PAUSE = os.environ.get("CASE") == "pause"


def story():
    fleet = Fleet("--cloud", "none")
    fleet.environment["GOMAXPROCS"] = "2"
    fleet.spot(range(1, 6))
    fleet.found(8)
    client, twice = fleet.gateway(), []
    for trial in range(4):
        save(client, {f"x{i}": 1 for i in range(30)})
        time.sleep(1)
        keys = [f"k{trial}:{i}" for i in range(20000)]
        pipeline = [command for key in keys for command in [("INCR", key)] + [("GET", "o" + key)] * (not PAUSE)]
        pool = [Client(client.port, patient=True) for _ in range(4)]
        for own in pool:
            own("CLIENT", "SETINFO", "LIB-NAME", "go-redis(,go1)")
        if not PAUSE and not CONTROL:
            pool[0]("BLPOP", "none", 0.3)

        def stall(names=["gateway"] if PAUSE else ["n1", "n2", "n3"]):
            within(2, lambda: client("GET", keys[0]), 0.002)
            fleet.freeze(*names)
            time.sleep(7 if PAUSE and not CONTROL else 3.5)
            fleet.wake(*names)
        (fault := threading.Thread(target=stall)).start()
        for sent, own in enumerate(pool, 1):
            (timer := threading.Timer(3, own.socket.shutdown, [socket.SHUT_RDWR])).start()
            replies = own.pipeline(pipeline)
            timer.cancel()
            if not str(replies[-1]).startswith("LOST"):
                break
            time.sleep(0.01)
        fault.join()
        twice.append(sum(client.insist("MGET", *keys[i:i + 2000]).count(b"2") for i in range(0, len(keys), 2000)))
        say(f"sent {sent} times, first reply {replies[0]!r:.40}, {twice[-1]} twice")
    finding = f"in four trials, {twice} keys were counted twice"
    expect(not any(twice), finding)
    return finding


check(story)
