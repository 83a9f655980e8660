#!/usr/bin/env python3
"""Every clock steps back by an hour, as after a bad time source, and is mended 25 s later. Just before that, a client takes
locks and saves carts with a lifetime of 20 s. No process restarts.

Right (docs/guarantees.md): clocks that go back only delay expiry, and a jump ahead is followed by one second at most.
So 3 s after the writes every cart is there, and no lock can be taken by another.
Control: the clocks are not mended.
"""
from lib import *
from skew import Clocks


def story():
    fleet = Clocks()
    names = fleet.spot(range(1, 6))
    fleet.found(8)
    client = fleet.gateway()
    save(client, {f"other{i}": "x" for i in range(100)})
    wrong = names[:3] if os.environ.get("THREE") else [*names, "gateway"]
    fleet.clocks(-3600, *wrong)
    with Load(client.port, [lambda: ("SET", f"other{random.randrange(100)}", "x")], pause=0.02):
        time.sleep(25)
    began = time.monotonic()
    for i in range(20):
        need(client("SET", f"cart{i}", "x", "EX", 20) == client("SET", f"lock{i}", "mine", "NX", "EX", 20) == "OK", "a write failed")
    fleet.clocks(-3600 if CONTROL else 0, *wrong)
    time.sleep(3)
    gone = sum(client.insist("GET", f"cart{i}") is None for i in range(20))
    taken = sum(client.insist("SET", f"lock{i}", "theirs", "NX", "EX", 20) == "OK" for i in range(20))
    expect(not gone + taken, f"{time.monotonic() - began:.1f} s into a lifetime of 20 s, {gone} of 20 carts are gone, and {taken} of 20 locks were given to another")
    return "all carts and locks are there"


check(story)
