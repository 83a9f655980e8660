"""Usage: python lost_exec.py HOST:PORT.

Runs the manual's loop for redis-py's transactions, through a proxy that drops the reply to one EXEC.
The transaction must apply once and raise an error, and a real conflict must still be retried.
"""

import pathlib
import re
import socket
import sys
import threading

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

host, port = sys.argv[1].rsplit(":", 1)
manual = (pathlib.Path(__file__).parents[3] / "docs/clients.md").read_text()
exec(re.search(r"```python\n(def transaction.*?)```", manual, re.S)[1])
drops = []


def relay(near):
    far, dropping = socket.create_connection((host, int(port))), threading.Event()

    def requests():
        while data := near.recv(1 << 16):
            if b"EXEC" in data and drops:
                drops.pop()
                dropping.set()
            far.sendall(data)

    threading.Thread(target=requests, daemon=True).start()
    while data := far.recv(1 << 16):
        if not dropping.is_set():
            near.sendall(data)
        elif b"*1" in data:  # the EXEC's own reply, so it has been applied
            near.shutdown(socket.SHUT_RDWR)
            return


def proxy(listener):
    while True:
        threading.Thread(target=relay, args=(listener.accept()[0],), daemon=True).start()


def add_one(pipe):
    pipe.multi()
    pipe.incr("lost-exec")


def meet_a_conflict(pipe):
    if direct.get("lost-exec") == b"1":
        direct.set("lost-exec", 10)
    add_one(pipe)


listener, direct = socket.create_server(("127.0.0.1", 0)), redis.Redis(host, int(port))
threading.Thread(target=proxy, args=(listener,), daemon=True).start()
through = listener.getsockname()[1]
for kv in redis.from_url(f"redis://127.0.0.1:{through}"), redis.Redis("127.0.0.1", through, retry=Retry(NoBackoff(), 0)):
    direct.delete("lost-exec")
    drops.append(True)
    try:
        transaction(kv, add_one, "lost-exec")
    except (redis.WatchError, redis.ConnectionError):
        assert direct.get("lost-exec") == b"1", direct.get("lost-exec")
    else:
        sys.exit(f"it reported success, with the count at {direct.get('lost-exec')}")
    assert transaction(kv, meet_a_conflict, "lost-exec") == [11]
print("applied once")
