#!/usr/bin/env python3
"""Django reads sessions through a balancer. Twenty times, new connections are sent to a new gateway, and the old one gets SIGTERM.

Right: no saved cart is read as empty. Control: the old gateways go on running. It needs Django, redis-py and `nft`."""
from lib import *
import django.conf

django.conf.settings.configure(SECRET_KEY="x", CACHES={"default": {"BACKEND": "django.core.cache.backends.redis.RedisCache", "LOCATION": "redis://127.0.0.1:6379"}})
from django.contrib.sessions.backends.cache import SessionStore


def story():
    fleet, _ = small_cluster(4, nodes=5)
    system("nft", "add table ip b; add chain ip b out { type nat hook output priority 0; }")

    def gateway(n):
        client = Client(free_port())
        fleet.start(f"g{n}", "gateway", "--listen", f"127.0.0.1:{client.port}", "--seed", fleet.seeds)
        need(client.insist("GET", "nothing") is None, "a gateway did not start")
        system("nft", f"flush chain ip b out; add rule ip b out tcp dport 6379 dnat to 127.0.0.1:{client.port}")
    gateway(0)
    session, done, reads = SessionStore(), threading.Event(), []
    session["cart"] = "tea"
    session.save()

    def read():
        while not done.wait(0.002):
            reads.append(SessionStore(session.session_key).get("cart"))
    for _ in range(8):
        threading.Thread(target=read, daemon=True).start()
    for n in range(20):
        gateway(n + 1)
        time.sleep(0.5)
        if not CONTROL:
            fleet.send(signal.SIGTERM, f"g{n}")
            need(within(16, lambda: not fleet.running(f"g{n}")), "a gateway did not stop")
    done.set()
    finding = f"{reads.count(None)} of {len(reads)} reads gave an empty cart"
    expect(None not in reads, finding)
    return finding


check(story, private=True)
