"""Usage: python workloads.py NAME HOST:PORT.

Prints "ready" after one round, and repeats until its input ends. Any error or
wrong answer is fatal. Each workload returns a function that plays round 1, 2
and so on.
"""

import sys

import django
import limits
import redis
from django.conf import settings
from django.http import HttpResponse
from django.test import Client
from django.urls import path
from redis.backoff import ExponentialWithJitterBackoff
from redis.retry import Retry

from rounds import expect, rounds


def redis_py(url, **settings):
    client = redis.from_url(url, **settings)

    def add_one(pipe):
        total = int(pipe.get("redis-py:watched") or 0)
        pipe.multi()
        pipe.set("redis-py:watched", total + 1, get=True)

    def play(n):
        pipe = client.pipeline(transaction=False)
        for i in range(64):
            pipe.incr(f"redis-py:count:{i // 2}")
        expect(pipe.execute(), [2 * n - 1, 2 * n] * 32)

        cart = f"redis-py:{{{n}}}:cart"
        expect(client.pipeline().hset(cart, "tea", n).expire(cart, 600).hlen(cart).execute(), [1, True, 1])
        # By default a pipeline is a transaction, here on three tags.
        order = f"redis-py:order:{n}"
        expect(client.pipeline().set(order, "placed").rpush("redis-py:queue", order).incr("redis-py:orders").execute(), [True, n, n])
        expect(int(client.transaction(add_one, "redis-py:watched")[0] or 0), n - 1)

        with client.lock(f"redis-py:lock:{n}", timeout=60) as lock:
            expect(client.lock(lock.name).acquire(blocking=False), False)
            lock.extend(60)

    return play


def redis_py_8(url):
    """Neither conda-forge nor Debian has version 8 yet, so this gives version 7 its defaults, in a database of its own."""
    retry = Retry(ExponentialWithJitterBackoff(base=0.01, cap=1), 10)
    return redis_py(url + "/8", protocol=3, socket_timeout=5, socket_connect_timeout=5, socket_keepalive=True, retry=retry)


def redis_py_cluster(url):
    client = redis.RedisCluster.from_url(url)
    bump = client.register_script("return redis.call('incr', KEYS[1])")
    client.xgroup_create("py-cluster:events", "workers", mkstream=True)

    def play(n):
        pipe = client.pipeline()
        for i in range(64):
            pipe.incr(f"py-cluster:count:{i // 2}")
        expect(pipe.execute(), [2 * n - 1, 2 * n] * 32)
        expect(client.mget_nonatomic("py-cluster:count:0", "py-cluster:count:1"), [b"%d" % (2 * n)] * 2)
        cart = f"py-cluster:{{{n}}}:cart"
        expect(client.pipeline(transaction=True).hset(cart, "tea", n).expire(cart, 600).execute(), [1, True])
        expect(bump(["py-cluster:scripted"]), n)
        # For this one, the library asks the server which arguments are keys.
        added = client.xadd("py-cluster:events", {"order": n})
        expect(client.xreadgroup("workers", "only", {"py-cluster:events": ">"}, block=1000)[0][1], [(added, {b"order": b"%d" % n})])

    return play


def moving_window(url):
    """Flask-Limiter's sliding windows: a script over a list, and one over two counters."""
    storage = limits.storage.storage_from_string(url)
    strategies = [limits.strategies.MovingWindowRateLimiter(storage), limits.strategies.SlidingWindowCounterRateLimiter(storage)]
    few, many = limits.parse("3/day"), limits.parse("1000000/day")

    def play(n):
        for limiter in strategies:
            expect([limiter.hit(few, str(n)) for _ in range(4)], [True, True, True, False])
        expect(strategies[0].hit(many, "one"), True)
        expect(strategies[0].get_window_stats(many, "one").remaining, many.amount - n)

    return play


def add_to_cart(request):
    request.session["items"] = request.session.get("items", 0) + 1
    return HttpResponse(str(request.session["items"]))


urlpatterns = [path("", add_to_cart)]


def django_sessions(url):
    settings.configure(
        SECRET_KEY="test",
        ALLOWED_HOSTS=["testserver"],
        ROOT_URLCONF=__name__,
        MIDDLEWARE=["django.contrib.sessions.middleware.SessionMiddleware"],
        SESSION_ENGINE="django.contrib.sessions.backends.cache",
        CACHES={"default": {"BACKEND": "django.core.cache.backends.redis.RedisCache", "LOCATION": url}},
    )
    django.setup()
    from django.core.cache import cache

    shoppers = [Client() for _ in range(32)]

    def play(n):
        # Django takes a failed read for a new session, so the count would start over.
        expect([int(shopper.post("/").content) for shopper in shoppers], [n] * len(shoppers))
        menu = {f"menu:{dish}": n for dish in range(20)}
        expect(cache.set_many(menu), [])
        expect(cache.get_many(menu), menu)
        cache.delete_many(list(menu)[1:])
        expect(cache.get_many(menu), {"menu:0": n})

    return play


def main(name, address):
    workloads = {"redis-py": redis_py, "redis-py with the defaults of version 8": redis_py_8,
                 "redis-py in cluster mode": redis_py_cluster, "django": django_sessions, "limits": moving_window}
    rounds(workloads[name](f"redis://{address}"), pause=0.02)


if __name__ == "__main__":
    main(*sys.argv[1:])
