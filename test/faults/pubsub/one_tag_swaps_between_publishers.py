"""One connection subscribes to a plain channel and a shard channel with the same hash tag. No fault.
A client of another gateway publishes to them in turn: in transactions, in scripts, and in a mix of those with plain commands.

Right: the messages come in order. Those of two connections need not: see two_kinds_swap_on_valkey.py.
Control: both are plain channels."""
import random

from lib import *

SCRIPT = "for i = 1, #ARGV, 3 do redis.call(ARGV[i], ARGV[i + 1], ARGV[i + 2]) end"
WAYS = {
    "MULTI": lambda some: [("MULTI",), *some, ("EXEC",)],
    "script": lambda some: [("EVAL", SCRIPT, 1, "{t}key", *(word for command in some for word in command))],
    "plain": list,
}


def story():
    fleet, client = small_cluster(16)
    other, listener, s = Client(free_port()), Client(client.port), "" if CONTROL else "S"
    fleet.start("second", "gateway", "--listen", f"127.0.0.1:{other.port}", "--seed", fleet.addresses(fleet.awake()))
    need(other.insist("GET", "nothing") is None, "the second gateway does not serve")
    listener("SUBSCRIBE", "{t}a"), listener(s + "SUBSCRIBE", "{t}b")

    def case(count, ways, each):
        commands = [("PUBLISH", "{t}a", i) if i % 2 else (s + "PUBLISH", "{t}b", i) for i in range(count)]
        for i in range(0, count, each):
            replies = other.pipeline(WAYS[random.choice(ways)](commands[i:i + each]))
            need(not any(isinstance(r, Err) for r in replies), f"a PUBLISH failed: {replies}")
        heard = [int(listener._read()[2]) for _ in range(count)]
        swaps = [(a, b) for a, b in zip(heard, heard[1:]) if a > b]
        expect(not swaps, f"of {count} messages, {len(swaps)} came just after a later one")
        return "in order"
    return every_case({"MULTI": lambda: case(400, ["MULTI"], 2), "scripts": lambda: case(400, ["script"], 2), "a mix": lambda: case(3000, list(WAYS), 1)})


check(story)
