"""The reader of an outbox is down, so the stream fills. Orders then mark themselves paid and add an event, in one transaction or script.

Right: an order is paid exactly if its event is there. `control` leaves the stream empty.
"""
from lib import CONTROL, Err, check, every_case, expect, need, small_cluster

EVENT = "x" * 1000
CATCHING = "redis.call('SET', KEYS[1], 'paid') redis.pcall('XADD', KEYS[2], '*', 'event', ARGV[1])"


def story():
    fleet, client = small_cluster(4, memory_mb=1024)
    for size in [] if CONTROL else [1_000_000, 30_000, 1000]:
        while not isinstance(reply := client("XADD", "outbox", "*", "event", "x" * size), Err) or not reply.startswith("ERR"):
            need(not str(reply).startswith("LOST"), reply)
    home = fleet.locate("outbox")["shard"]
    far = next(key for i in range(100) if fleet.locate(key := f"order:{i}")["shard"] != home)

    def order(key, commands):
        need(client.insist("SET", key, "placed") == "OK", "the order was not placed")
        before = client.insist("XLEN", "outbox")
        reply = client.pipeline(commands)[-1]
        state, events = client.insist("GET", key), client.insist("XLEN", "outbox") - before
        finding = f"the order is {state.decode()} with {events} events, after {reply!r:.70}"
        expect((state == b"paid") == (events == 1) == (not isinstance(reply, Err)), finding)
        return finding

    def pay(key):
        return [("MULTI",), ("SET", key, "paid"), ("XADD", "outbox", "*", "event", EVENT), ("EXEC",)]
    cases = {}
    for where, key in ("on one tag", "{outbox}order"), ("across tags", far):
        cases[f"MULTI {where}"] = lambda key=key: order(key, pay(key))
        cases[f"redis.pcall {where}"] = lambda key=key: order(key, [("EVAL", CATCHING, 2, key, "outbox", EVENT)])
    return every_case(cases)


check(story)
