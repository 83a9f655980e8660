"""Connections begin with a library's name, or a key such as `retry` or `rq:1`. Each then sends a SET of another key, while three of five nodes are paused.

Right: every SET gets an error within its hold, whatever came before it. CONTROL=1 leaves those first commands out."""
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Client, check, expect, need, small_cluster

REDIS_PY = "CLIENT SETINFO LIB-NAME redis-py"
OPENINGS = [["ZADD retry 1 a"], ["ZADD retry 1 a", "RESET"], [REDIS_PY, "GET rq:1"], [REDIS_PY, "LPUSH celery task", "ZADD unacked_index 1 a"]]


def story():
    fleet, client = small_cluster(8, nodes=5)
    connections = [Client(client.port, timeout=20, patient=True) for _ in OPENINGS]
    for connection, opening in zip(connections, OPENINGS):
        need(all(not str(connection.insist(*command.split())).startswith("LOST") for command in (["PING"] if CONTROL else opening)), "an opening failed")
    fleet.freeze("n3", "n4", "n5")
    with ThreadPoolExecutor() as pool:
        replies = list(pool.map(lambda n: connections[n]("SET", f"order:{n}", "paid").split()[0], range(len(OPENINGS))))
    finding = "; ".join(f"after {opening[-1]}: {reply}" for opening, reply in zip(OPENINGS, replies))
    expect(set(replies) <= {"NOTAPPLIED", "UNKNOWN"}, finding)
    return finding


check(story)
