"""Sidekiq's `retry` holds 4,000 jobs of 14 KB, which is within a sorted set's limits. An operator removes them by score, or all but ten by rank. There is no fault.

Right: both work, as on Valkey, in release 0.10, and on the same set under any other name. CONTROL=1 names it `retries`. COUNT and BYTES set its size.
"""
from lib import *

KEY, COUNT, BYTES = "retries" if CONTROL else "retry", int(os.environ.get("COUNT", 4000)), int(os.environ.get("BYTES", 14000))


def story():
    fleet, client = small_cluster(1, nodes=5, memory_mb=512)
    client, wrong = Client(client.port, patient=True), []
    for command, wanted in (("ZREMRANGEBYSCORE", KEY, "-inf", "+inf"), COUNT), (("ZREMRANGEBYRANK", KEY, 0, -11), COUNT - 10):
        client.insist("DEL", KEY)
        for first in range(0, COUNT, 100):
            client.insist("ZADD", KEY, *[word for n in range(first, first + 100) for word in (n, f"{n:0{BYTES}}")])
        need(client.insist("ZCARD", KEY) == COUNT, "the jobs were not stored")
        if (reply := client.insist(*command, seconds=2)) != wanted:
            wrong.append(f"{command[0]} gets {reply}")
    expect(not wrong, "; ".join(wrong))
    return "both ranges are removed"


check(story)
