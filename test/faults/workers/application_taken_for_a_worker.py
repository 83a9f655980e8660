"""An application uses redis-py with a socket timeout of 5 s, and its default retries. It calls incr() once, while that shard's followers stand still for 6 s.

Before that it has read 20,000 sessions under binary keys, or has added a job of RQ through the same client. Or the counter's own key is patient.
Right: the INCR applies once at most, and not at all after NOTAPPLIED. On an ordinary key it is answered before the timeout.
CONTROL=1 leaves the earlier commands and the patient key out. It needs redis-py and RQ."""
import random
import threading
import time
import uuid

import redis
import rq
from redis.backoff import ExponentialWithJitterBackoff
from redis.retry import Retry

from lib import CONTROL, check, every_case, expect, need, small_cluster, within

TIMEOUT = 5
# The defaults of redis-py 8.
VERSION_8 = {"protocol": 3, "retry": Retry(ExponentialWithJitterBackoff(base=0.01, cap=1), 10)}


def read_sessions(app):
    dice = random.Random(1)
    for _ in range(200):
        app.mget([b"session:" + uuid.UUID(int=dice.getrandbits(128), version=4).bytes for _ in range(100)])


def add_a_job(app):
    rq.Queue(connection=app).enqueue(print, 1)


def story():
    fleet, client = small_cluster(4)

    def count(key, earlier=None, **settings):
        need(within(40, fleet.healthy), "the cluster is not healthy")
        key = "balance" if CONTROL else key
        app = redis.Redis(host="127.0.0.1", port=client.port, socket_timeout=TIMEOUT, **settings)
        if earlier and not CONTROL:
            earlier(app)
        app.set(key, 0)
        followers = fleet.voters(key)[1:]
        fleet.freeze(*followers)
        pause, began = threading.Timer(6, fleet.wake, followers), time.monotonic()
        pause.start()
        try:
            reply = app.incr(key)
        except redis.RedisError as e:
            reply = e
        took = time.monotonic() - began
        pause.join(), time.sleep(3)
        balance = int(client.insist("GET", key))
        finding = f"one incr() gave '{reply!s:.11}' after {took:.1f} s, and the balance is {balance}"
        expect(balance <= (0 if "NOTAPPLIED" in str(reply) else 1) and (key != "balance" or took < TIMEOUT), finding)
        return finding
    return every_case({"binary keys": lambda: count("balance", read_sessions), "RQ": lambda: count("balance", add_a_job),
                       "a patient key": lambda: count("rq:balance"), "as redis-py 8": lambda: count("rq:balance", **VERSION_8)})


check(story)
