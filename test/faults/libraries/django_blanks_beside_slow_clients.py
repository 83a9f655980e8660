"""Django, at its defaults, loads a session of 30 kB over and over. 150 other connections ask for a value of 2 MB, and are slow to read it.
The cluster has no fault, and Django's connection stays open.

Right: the lone read waits. Wrong: it is refused at once, and Django starts an empty session.
CONTROL=1 has 5 such connections. SLOW sets their number. It needs Django and redis-py."""
import os
import socket
import time

import lib


def story():
    from django.conf import settings
    lib._environment["GOMAXPROCS"] = "2"
    _, client = lib.small_cluster(16, memory_mb=512)
    settings.configure(SECRET_KEY="x", CACHES={"default": {"BACKEND": "django.core.cache.backends.redis.RedisCache", "LOCATION": f"redis://127.0.0.1:{client.port}"}})
    from django.contrib.sessions.backends.cache import SessionStore
    session = SessionStore()
    session["cart"] = "tea" * 10_000
    session.create()
    lib.save(client, {"menu": b"x" * 2_000_000})
    slow = [socket.create_connection(("127.0.0.1", client.port)) for _ in range(5 if os.environ.get("CONTROL") else int(os.environ.get("SLOW", 150)))]
    for connection in slow:
        connection.sendall(b"GET menu\r\n" * 3)
    end, blank = time.monotonic() + 8, []
    while time.monotonic() < end:
        blank.append("cart" not in SessionStore(session.session_key))
        time.sleep(0.01)
    finding = f"{sum(blank)} of {len(blank)} loads gave an empty session"
    lib.expect(not any(blank), finding)
    return finding


lib.check(story)
