#!/usr/bin/env python3
"""Two shards grow into over 150, while two gateways serve everything that has to find or list shards.

There are counters, pipelines, transactions, WATCH, scripts with undeclared keys, request tokens, blocked consumers, subscribers,
keyspace events, SCAN from gateway to gateway, KEYS, DBSIZE, RANDOMKEY and FLUSHDB.
Right: no command gets an error, and every answer is the one that a single server would give.
Control: no shard splits.
"""
import contextlib
import itertools
from lib import *

MOVE = "local to = redis.call('GET', KEYS[1]); redis.call('DECRBY', ARGV[1], 3); return redis.call('INCRBY', to, 3)"
ACCOUNTS = [f"account{i}" for i in range(40)]
LISTED = {b"listed%d" % i for i in range(700)}


def same(got, wanted, what):
    expect(got == wanted, f"{what} gave {got!r:.150}, not {wanted!r:.150}")


def do(client, *commands):
    replies = client.pipeline(commands)
    for command, reply in zip(commands, replies):
        expect(not isinstance(reply, Err), f"{command[0]} got {reply}")
    return replies


def counters(a, b, n):
    same(do(a, *[("INCR", f"counter{i}") for i in range(30)]), [n] * 30, "a pipeline of INCR")
    same(do(b, ("MGET", *[f"counter{i}" for i in range(30)])), [[b"%d" % n] * 30], "MGET")
    same(do(a, ("SET", f"x{n}", n), ("RENAME", f"x{n}", f"y{n}"), ("GETDEL", f"y{n}"))[2], b"%d" % n, "a chain")


def transfers(a, b, n):
    x, y, z = random.sample(ACCOUNTS, 3)
    do(a, ("MULTI",), ("DECRBY", x, n), ("INCRBY", y, n), ("EXEC",), ("SET", "payee", z), ("EVAL", MOVE, 1, "payee", x))
    same(sum(int(v or 0) for v in do(b, ("MGET", *ACCOUNTS))[0]), 0, "the sum of the accounts")


def watches(a, b, n):
    keys = [f"watched{random.randrange(50)}" for _ in range(8)]
    do(b, *[("SET", key, n) for key in keys])
    do(a, ("WATCH", *keys, *[f"absent{n}:{i}" for i in range(8)]))
    time.sleep(0.3)
    if n % 3:
        do(b, ("DEL", keys[0]) if n % 3 == 1 else ("SET", keys[0], n))
    same(do(a, ("MULTI",), ("INCR", "commits"), ("EXEC",))[2], None if n % 3 else [n // 3], "EXEC after WATCH")


def tokens(a, b, n):
    for client, i in (a, n), (b, random.randint(1, n)):
        same(do(client, ("ONCE", f"token{i}", "INCR", f"once{i}")), [1], "ONCE")


def listing(a, b, _):
    cursor, found = b"0", []
    for client in itertools.cycle((a, b)):
        cursor, page = do(client, ("SELECT", 1), ("SCAN", cursor, "COUNT", 40))[1]
        found += page
        if cursor == b"0":
            break
    size, keys, some = do(a, ("DBSIZE",), ("KEYS", "*"), ("RANDOMKEY",))
    same((size, len(found), len(keys), {some, *found} ^ LISTED, set(keys) ^ LISTED), (700, 700, 700, set(), set()), "DBSIZE, SCAN and KEYS")


def flushes(a, b, _):
    do(a, ("SELECT", 2), *[("SET", f"flushed{random.random()}", 1) for _ in range(60)])
    same(do(b, ("SELECT", 2), ("DBSIZE",), ("FLUSHDB",), ("DBSIZE",))[1:], [60, "OK", 0], "FLUSHDB")


def producer(a, _, n):
    do(a, ("LPUSH", f"queue{n % 4}", n), ("PUBLISH", f"news{n % 8}", n), ("XADD", "log", "MAXLEN", 20, n, "n", n), ("SADD", f"told{n % 8}", n))


class Listeners:
    """Consumers, a subscriber to channels and one to events, each of which notes what it gets."""

    def __init__(self, port):
        self.got = {}
        for i in range(4):
            self.follow(lambda c=Client(port, 300), i=i: c("BRPOP", f"queue{i}", 0))
        for words in ("SUBSCRIBE", *[f"news{i}" for i in range(8)]), ("PSUBSCRIBE", "__keyspace@0__:told*"):
            client = Client(port, 300)
            client(*words)
            for _ in words[2:]:
                client._read()
            self.follow(client._read)

    def follow(self, hear):
        def run():
            with contextlib.suppress(OSError):
                while isinstance(reply := hear(), list):
                    self.got.setdefault(reply[-2].decode(), []).append(reply[-1])
        threading.Thread(target=run, daemon=True).start()

    def check(self, count):
        wanted = {}
        for n in range(1, count + 1):
            for name, value in (f"queue{n % 4}", b"%d" % n), (f"news{n % 8}", b"%d" % n), (f"__keyspace@0__:told{n % 8}", b"sadd"):
                wanted.setdefault(name, []).append(value)
        within(15, lambda: self.got == wanted)
        for name, values in wanted.items():
            same((len(self.got.get(name, [])), self.got.get(name)), (len(values), values), name)


def story():
    fleet = Fleet()
    fleet.spot(range(1, 8))
    fleet.found(2, "--split-mb", 0 if CONTROL else 0.1)
    ports = [free_port(), free_port()]
    for port in ports:
        fleet.start(f"gateway{port}", "gateway", "--listen", f"127.0.0.1:{port}", "--seed", fleet.seeds, "--allow-flush")
        need(Client(port).insist("CONFIG", "SET", "notify-keyspace-events", "Ks") == "OK", "events cannot be switched on")
    client = Client(ports[0])
    do(client, ("SELECT", 1), *[("SET", key, 1) for key in LISTED], ("SELECT", 0))
    listeners, over, rounds, wrong = Listeners(ports[1]), threading.Event(), {}, []

    def repeat(step):
        pair = [Client(port) for port in ports]
        try:
            while not over.wait(0.01):
                step(*random.sample(pair, 2), rounds.get(step.__name__, 0) + 1)
                rounds[step.__name__] = rounds.get(step.__name__, 0) + 1
        except Exception as e:
            wrong.append(f"{step.__name__}: {e}")

    threads = [threading.Thread(target=repeat, args=(s,), daemon=True) for s in (counters, transfers, watches, tokens, listing, flushes, producer)]
    for thread in threads:
        thread.start()
    end, shards = time.monotonic() + (20 if CONTROL else 170), 2
    while shards <= 150 and not wrong and time.monotonic() < end:
        do(client, *[("SET", f"ballast{random.random()}", os.urandom(2000)) for _ in range(10 + min(2 * shards, 90))])
        time.sleep(0.5)
        shards = fleet.status().get("shards", {}).get("total", shards)
    over.set()
    for thread in threads:
        thread.join()
    expect(not wrong, f"at {shards} shards, {'; '.join(wrong)}")
    listeners.check(rounds["producer"])
    expect(CONTROL or shards > 150, f"there are only {shards} shards")
    return f"{shards} shards, and no wrong answer in these rounds: {rounds}"


check(story)
