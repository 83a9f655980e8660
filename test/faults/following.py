"""What the checks of `import --follow` share: real servers on loopback, a writer of every kind of command, and a judge.

SOURCE_SERVER names another program than valkey-server."""
import os
import random
import re
import signal
import subprocess
import tempfile
import threading
import time

import lib
from lib import Client, Err, expect, free_port, need, within

PROGRAM = os.environ.get("SOURCE_SERVER", "valkey-server")
SHORT_MS = 1500


class Server:
    def __init__(self, fleet, *flags, folder=None):
        self.port, self.dir = free_port(), folder or tempfile.mkdtemp(dir=fleet.dir)
        self.url, self.ask = f"redis://127.0.0.1:{self.port}", Client(self.port, timeout=60, patient=True)
        with open(os.path.join(self.dir, "conf"), "a"):
            pass
        words = [PROGRAM, "conf", "--bind", "127.0.0.1", "--port", self.port, "--save", "", "--enable-debug-command", "yes", "--logfile", "log",
                 "--repl-diskless-sync-delay", 0, "--repl-backlog-size", "400mb", *flags]
        self.process = subprocess.Popen(list(map(str, words)), cwd=self.dir)
        self.process.ends_by = signal.SIGKILL
        lib._processes.append(self.process)
        need(within(30, lambda: self.ask("PING") == "PONG", 0.05), f"{PROGRAM} did not start")

    def info(self, name):
        found = re.search(rf"^{name}:(\S*)", self.ask("INFO").decode(), re.M)
        return found and found[1]

    def has(self, command):
        return self.ask("COMMAND", "INFO", command) != [None]

    def await_master(self):
        need(within(60, lambda: self.info("master_link_status") == "up"), "a replica did not reach its master")

    def kill(self):
        lib._end([self.process])

    def digests(self):
        """Each key's digest by the server itself, its expiry, and a stream's pending entries."""
        found = {}
        for db in re.findall(r"^db(\d+)", self.ask("INFO", "keyspace").decode(), re.M):
            self.ask("SELECT", db)
            keys = self.ask("KEYS", "*")
            for at in range(0, len(keys), 5000):
                some = keys[at:at + 5000]
                expiries = self.ask.pipeline([("PEXPIRETIME", key) for key in some])
                found |= {(db, key): pair for key, *pair in zip(some, self.ask("DEBUG", "DIGEST-VALUE", *some), expiries)}
            for key in keys:
                if b"stream" in key:
                    found[db, key].append(self.ask("XPENDING", key, "g"))
        self.ask("SELECT", 0)
        return found


def expect_same(fleet, masters):
    """Exports the cluster into a server of its own, which must have what the masters have. Returns the number of keys."""
    time.sleep(SHORT_MS / 1000 + 1)
    folder = tempfile.mkdtemp(dir=fleet.dir)
    dialect = "valkey" if masters[0].info("valkey_version") else "redis"
    done = fleet.command("export", "--to", os.path.join(folder, "dump.rdb"), "--rate-mb", 0, "--for", dialect, "--accept-data-loss")
    need(done.returncode == 0, f"the export failed: {done.stderr}")
    judge = Server(fleet, folder=folder)
    ours, theirs = judge.digests(), {key: d for master in masters for key, d in master.digests().items()}
    judge.kill()
    wrong = [(key, theirs.get(key), ours.get(key)) for key in ours.keys() | theirs.keys() if ours.get(key) != theirs.get(key)]
    expect(not wrong, f"{len(wrong)} of {len(theirs)} keys differ, such as {wrong[:3]}")
    return len(theirs)


class Follower:
    """An import of a live server. The client of the fleet's gateway sends READONLY from then on."""

    def __init__(self, fleet, *flags, **variables):
        self.fleet, self.flags, self.variables, self.name = fleet, flags, variables, f"follower{len(fleet.processes)}"
        if fleet.client:
            fleet.client.read_stale()

    def start(self, *more):
        self.fleet.start(self.name, "import", "--seed", self.fleet.addresses(self.fleet.awake()), *self.flags, *more, **self.variables)
        return self

    def said(self):
        with open(self.fleet.path(self.name + ".log"), errors="replace") as log:
            return log.read()

    def lags(self):
        return [float(lag) for lag in re.findall(r"lag ([\d.]+) s", self.said())]

    def catch_up(self, seconds=60):
        before = len(self.lags())
        within(seconds, lambda: min(self.lags()[before:], default=9) < 1.5 or not self.fleet.running(self.name))
        expect(min(self.lags()[before:], default=9) < 1.5, f"the follower did not catch up: {self.said()[-600:]}")

    def kill(self):
        self.fleet.kill(self.name)

    def expect_end(self, code, text):
        within(30, lambda: not self.fleet.running(self.name))
        expect(self.fleet.processes[self.name].poll() == code and text in self.said(), f"no exit {code} with '{text}': {self.said()[-600:]}")

    def beside(self, *step):
        return self.fleet.spotkv("import", "--seed", self.fleet.addresses(self.fleet.awake()), *self.flags, *step, seconds=120)

    def cut_over(self, *more):
        """Returns what it printed."""
        done = self.beside("--cut-over", *more)
        expect(done.returncode == 0, f"the cut-over failed: {done.stderr[-600:]} {self.said()[-300:]}")
        self.expect_end(0, "has been cut over")
        return done.stdout


class Writer(threading.Thread):
    """Sends every kind of write to `self.client`, or with tags to the master that each names. Notes when one was last taken."""

    def __init__(self, server, tags=False, groups=True):
        super().__init__(daemon=True)
        self.client, self.tags, self.groups, self.fields = Client(server.port), tags, groups, server.has("HPEXPIRE")
        self.random, self.stopped, self.taken_at, self.count = random.Random(1), False, 0, 0
        self.start()

    def commands(self):
        r = self.random
        tag = f"{{{r.randrange(30)}}}" if self.tags else ""

        def key(kind, among=40):
            return f"{tag}{kind}:{r.randrange(among)}"
        n, word, stream, cart = r.randrange(1000), f"m{r.randrange(300)}", key("stream", 4), key("cart", 10)
        plain = [
            [("APPEND", key("text"), n)], [("INCRBYFLOAT", key("float"), 0.1)], [("SET", key("text"), n, "EX", 3600)], [("GETDEL", key("text"))],
            [("SET", key("brief"), n, "PX", r.randrange(1, SHORT_MS))], [("INCR", key("brief"))], [("GETEX", key("brief"), "PERSIST")],
            [("MSET", key("text"), n, key("text"), n, key("text"), n)], [("MSETNX", key("text"), n, key("text"), n)], [("UNLINK", key("text"), key("set"))],
            [("HINCRBYFLOAT", key("hash"), word, 0.5)], [("HDEL", key("hash"), word)], [("SADD", key("set"), word, n)], [("SPOP", key("set"))],
            [("RPUSH", key("list"), n, word)], [("BLPOP", key("list"), 0.001)], [("LTRIM", key("list"), 0, 200)], [("LMPOP", 2, key("list"), key("list"), "LEFT")],
            [("ZINCRBY", key("zset"), n / 7, word)], [("ZPOPMIN", key("zset"))], [("GEOADD", key("geo"), n / 100, n / 100, word)],
            [("XADD", stream, "MAXLEN", "~", 150, "LIMIT", 200, "*", "limit", n)], [("XTRIM", stream, "MINID", "~", 5, "LIMIT", 10)], [("PUBLISH", "news", n)],
            [("MULTI",), ("DECR", key("account")), ("INCR", key("account")), ("EXEC",)],
            [("EVAL", "redis.call('incr', KEYS[1]); redis.call('set', KEYS[2], redis.call('time')[2])", 2, key("account"), key("text"))],
        ]
        if self.groups:
            plain += [[("XGROUP", "CREATE", stream, "g", 0, "MKSTREAM"), ("XREADGROUP", "GROUP", "g", f"c{n % 3}", "COUNT", 2, "STREAMS", stream, ">")],
                      [("XAUTOCLAIM", stream, "g", f"c{n % 3}", 0, 0, "COUNT", 2)],
                      [("EVAL", "local p = redis.call('xpending', KEYS[1], 'g'); if p[2] then redis.call('xack', KEYS[1], 'g', p[2]) end", 1, stream)]]
        if self.fields:
            plain += [[("HINCRBY", timed := key("timed", 3), n % 20, 1), ("HPEXPIRE", timed, r.choice([SHORT_MS // 2, 3600_000]), "FIELDS", 1, n % 20)]]
        if not self.tags:
            plain += [[("SELECT", 3), ("INCR", key("text")), ("MOVE", key("text"), 4), ("SELECT", 0)]]
        across = [
            ("RENAME", key("brief"), key("brief")), ("RENAMENX", key("hash"), key("hash", 80)), ("COPY", key("zset"), key("zset"), "REPLACE"),
            ("SMOVE", key("set"), key("set"), word), ("RPOPLPUSH", key("list"), key("list")), ("BLMOVE", key("list"), key("list"), "LEFT", "RIGHT", 0.001),
            ("SUNIONSTORE", key("set"), key("set"), key("set")), ("ZUNIONSTORE", key("zset"), 2, key("zset"), key("set"), "AGGREGATE", "MAX"),
            ("ZRANGESTORE", key("zset"), key("zset"), 0, 5), ("GEORADIUS", key("geo"), 5, 5, 300, "km", "STORE", key("geo")),
        ]
        # A cart lives only while it is renewed, and shows any write that was lost or repeated.
        return [("HINCRBY", cart, "n", 1), ("PEXPIRE", cart, SHORT_MS), *(r.choice(plain) if r.randrange(40) else [r.choice(across)])]

    def run(self):
        others = {}
        while not self.stopped:
            replies = self.client.pipeline(commands := self.commands())
            if str(replies[0]).startswith("MOVED"):
                port = int(replies[0].rpartition(":")[2])
                replies = others.setdefault(port, Client(port)).pipeline(commands)
            if not isinstance(replies[0], Err):
                self.taken_at, self.count = time.monotonic(), self.count + len(commands)
            time.sleep(0.002)

    def stop(self):
        self.stopped = True
        self.join()
