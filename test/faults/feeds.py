"""What the checks of the feed share: a place, a shipper, a consumer that rebuilds the keys in Valkey, and writers of every type.

With MINIO=1 the place is a bucket of a real `minio`, so the story must be private. Otherwise it is a directory."""
import collections
import datetime
import lib
from lib import *
from valkeys import Valkey

DATABASES = 0, 1


def date(seconds=None):
    return datetime.datetime.fromtimestamp(seconds or time.time(), datetime.timezone.utc).isoformat(timespec="milliseconds")


class Feed:
    """A fleet's feed. `place` and `s3` are the words that name it."""

    def __init__(self, fleet, name="feed"):
        self.fleet, self.name, self.place, self.s3 = fleet, name, fleet.path(name), ()
        if os.environ.get("MINIO"):
            need(os.environ.get("PRIVATE_CHECK_PID") == str(os.getpid()), "only a private story may start MinIO")
            self.port, self.disk = free_port(), tempfile.mkdtemp(dir=lib._root)
            os.mkdir(f"{self.disk}/bucket")
            self.start_server()
            self.place, self.s3 = f"s3://bucket/{name}", ("--s3-endpoint", f"http://127.0.0.1:{self.port}")
            fleet.environment.update(AWS_ACCESS_KEY_ID="minioadmin", AWS_SECRET_ACCESS_KEY="minioadmin", AWS_REGION="us-east-1")

    def start_server(self):
        self.server = subprocess.Popen(["minio", "--quiet", "server", "--address", f"127.0.0.1:{self.port}", "--certs-dir", f"{self.disk}.certs", self.disk],
                                       stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env={**os.environ, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"})
        self.server.ends_by = signal.SIGKILL
        lib._processes.append(self.server)

    def ship(self, *flags, name="shipper"):
        self.fleet.start(name, "backup", "--seed", self.fleet.addresses(self.fleet.awake()), "--to", self.place, *self.s3, "--follow", *flags)

    def changes(self, *flags, seconds=60):
        return self.fleet.spotkv("changes", "--from", self.place, *self.s3, *flags, seconds=seconds)

    def restore(self, fleet, *flags):
        fleet.environment.update({k: v for k, v in self.fleet.environment.items() if k.startswith("AWS_")})
        return fleet.spotkv("restore", "--seed", fleet.addresses(fleet.awake()), "--from", self.place, *self.s3, *flags, seconds=120)

    def await_base(self):
        """Returns once the present can be restored."""
        def restorable():
            return self.fleet.spotkv("restore", "--verify-only", "--from", self.place, *self.s3, "--until", "latest").returncode == 0
        need(within(90, restorable), f"the feed has no base: {log_of(self.fleet, 'shipper')[-300:]}")


def log_of(fleet, name):
    with open(fleet.path(name + ".log")) as log:
        return log.read()


class Consumer:
    """Applies the lines of `spotkv changes` to a Valkey, as docs/changes.md describes them."""

    def __init__(self, feed):
        self.feed, self.valkey, self.position, self.gaps, self.lines = feed, Valkey(settings="appendonly no\n"), "", [], 0
        self.states = collections.Counter()
        self.checkpoint = feed.fleet.path(f"checkpoint-{self.valkey.port}")

    def catch_up(self, *flags):
        """Runs `changes --until now` as a scheduled job would, and returns its result."""
        done = self.feed.changes("--since", "start", "--until", "now", "--checkpoint", self.checkpoint, *flags)
        commands = []
        for line in map(json.loads, done.stdout.splitlines()):
            expect(line["position"] > self.position, f"position {line['position']} came after {self.position}")
            self.position, self.lines = line["position"], self.lines + 1
            if line["op"] == "gap":
                self.gaps.append(line)
            else:
                commands += [("SELECT", line["db"]), *commands_of(line)]
            if line["op"] == "set" and line["key"].startswith("state:"):
                self.states[line["key"], line["after"]] += 1
        for i in range(0, len(commands), 1000):
            for command, reply in zip(commands[i:i + 1000], self.valkey.pipeline(commands[i:i + 1000])):
                expect(self.gaps or not isinstance(reply, Err), f"the feed's {command!r:.100} gave {reply}")
        return done


def commands_of(line):
    op, key, value = line["op"], line["key"], line.get("after")
    if op in ("del", "expire"):
        return [("DEL", key)]
    commands = [("DEL", key)] if op in ("key", "set") else []
    if op == "edit":
        commands += line["commands"]
    elif op == "rename":
        commands += [("SELECT", line["from_db"]), ("COPY", line["from"], key, "DB", line["db"], "REPLACE"), ("DEL", line["from"]), ("SELECT", line["db"])]
    elif line["type"] == "string":
        commands.append(("SET", key, value))
    elif line["type"] == "stream":
        commands += [("XADD", key, entry["id"], *flat(entry["fields"])) for entry in value]
    elif line["type"] == "zset":
        commands.append(("ZADD", key, *[w for member, score in value.items() for w in (score, member)]))
    else:
        commands.append(({"hash": "HSET", "list": "RPUSH", "set": "SADD"}[line["type"]], key, *flat(value)))
    return [*commands, ("PEXPIREAT", key, line["expires_ms"]) if "expires_ms" in line else ("PERSIST", key)]


def flat(value):
    return [word for pair in value.items() for word in pair] if isinstance(value, dict) else list(value)


def contents(client):
    """Every key of a quiet server, by database and name, with its type, its value and whether it expires."""
    reads = {"string": ("GET",), "hash": ("HGETALL",), "list": ("LRANGE", 0, -1), "set": ("SMEMBERS",), "zset": ("ZRANGE", 0, -1, "WITHSCORES"), "stream": ("XRANGE", "-", "+")}

    def ask(db, commands):
        replies = []
        for i in range(0, len(commands), 200):
            batch = [("SELECT", db), *commands[i:i + 200]]
            end = time.monotonic() + 30
            while True:
                got = client.pipeline(batch)
                errors = [reply for reply in got if isinstance(reply, Err)]
                if not errors:
                    break
                expect(time.monotonic() < end, f"{batch[1]} and the like cannot be read: {errors[0]}")
            replies += got[1:]
        return replies
    found = {}
    for db in DATABASES:
        keys, cursor = set(), None
        while cursor != b"0":
            (cursor, some), = ask(db, [("SCAN", cursor or 0, "COUNT", 1000)])
            keys.update(some)
        keys = list(keys)
        kinds = {key: kind for key, kind in zip(keys, ask(db, [("TYPE", key) for key in keys])) if kind != "none"}
        values = ask(db, [(reads[kind][0], key, *reads[kind][1:]) for key, kind in kinds.items()])
        for (key, kind), value, left in zip(kinds.items(), values, ask(db, [("PTTL", key) for key in kinds])):
            value = sorted(value) if kind == "set" else dict(zip(value[::2], value[1::2])) if kind == "hash" else value
            found[db, key] = kind, value, left >= 0
    client("SELECT", 0)
    return found


def retired_keys(fleet):
    """A Valkey with the keys of a cluster that has been cut over, and so refuses reads."""
    name = f"{uuid.uuid4().hex}.rdb"
    need((done := fleet.command("export", "--to", fleet.path(name))).returncode == 0, f"the export failed: {done.stderr}")
    return Valkey(settings=f"appendonly no\ndir {os.path.dirname(fleet.path(name))}\ndbfilename {name}\n")


def expect_same(wanted, got, what):
    differing = sorted(key for key in wanted.keys() | got.keys() if wanted.get(key) != got.get(key))
    for key in differing[:5]:
        say(f"{key}: wanted {wanted.get(key)!r:.300}\n    got {got.get(key)!r:.300}")
    expect(not differing, f"{what} differs in {len(differing)} of {len(wanted)} keys, such as {differing[:1]}")


def any_write(names=60):
    """Some commands that change keys of every type, small and large, in two databases, with one tag and across tags."""
    r = random.randrange
    key = lambda kind: f"{kind}:{r(names)}"
    word = lambda: f"{r(300):x}" * random.choice((1, 1, 40))
    words = lambda: [word() for _ in range(r(1, 12))]
    one = lambda: random.choice((
        ("SET", key("s"), os.urandom(r(1, 1500)).hex()), ("APPEND", key("s"), word()), ("INCR", key("n")), ("SET", key("s"), word(), "EX", 100000),
        ("SETRANGE", key("s"), r(30000), word()), ("MSET", key("s"), word(), key("s"), word()), ("SET", f"bulk:{r(100 * names)}", os.urandom(1500).hex()),
        ("HSET", key("h"), *[w for field in words() for w in (field, word())]), ("HDEL", key("h"), *words()),
        ("RPUSH", key("l"), *words()), ("LPUSH", key("l"), word()), ("LPOP", key("l"), 2), ("LMOVE", key("l"), key("l"), "LEFT", "RIGHT"),
        ("LSET", key("l"), r(20), word()), ("LREM", key("l"), 0, word()), ("LTRIM", key("l"), 1, 80), ("LINSERT", key("l"), "BEFORE", word(), word()),
        ("SADD", key("t"), *words()), ("SPOP", key("t"), 2), ("SMOVE", key("t"), key("t"), word()), ("SDIFFSTORE", key("t"), key("t"), key("t")),
        ("ZADD", key("z"), *[w for member in words() for w in (r(100), member)]), ("ZPOPMIN", key("z")), ("ZREMRANGEBYRANK", key("z"), 3, 5),
        ("XADD", key("x"), "MAXLEN", 40, "*", "f", word()),
        (random.choice(("DEL", "PERSIST")), key(kind := random.choice("shltz"))), ("EXPIRE", key(kind), 100000), ("RENAME", key(kind), key(kind)),
        ("COPY", key(kind), key(kind), "REPLACE"), ("MOVE", key(kind), r(2)),
    ))
    some = [one() for _ in range(r(1, 6))]
    return [("SELECT", r(2)), *([("MULTI",), *some, ("EXEC",)] if r(4) == 0 else some)]


def state_writes():
    """Some requests, each as its commands, that give a few keys of database 0 values which no other write has."""
    write = lambda n: ("SET", f"state:{n}", uuid.uuid4().hex)
    one = lambda: [write(random.randrange(4))]
    several = lambda: [("MULTI",), *map(write, random.sample(range(4), 2)), ("EXEC",)]
    return [random.choice((one, several))() for _ in range(random.randrange(1, 8))]


class Writers:
    """While in the block, some connections send `any_write` and `state_writes`.
    `saved` counts the pipelines without an error, and `states` has the keys and values of the confirmed `state_writes`."""

    def __init__(self, port, connections=3, pause=0.005):
        self.port, self.connections, self.pause, self.saved = port, connections, pause, 0
        self.states = []

    def __enter__(self):
        self.done = threading.Event()
        self.threads = [threading.Thread(target=self._write, daemon=True) for _ in range(self.connections)]
        for thread in self.threads:
            thread.start()
        return self

    def _write(self):
        client = Client(self.port)
        while not self.done.wait(self.pause):
            self.saved += not any(isinstance(reply, Err) for reply in client.pipeline(any_write()))
            requests = state_writes()
            replies = iter(client.pipeline([("SELECT", 0), *[command for request in requests for command in request]])[1:])
            for request in requests:
                if [next(replies) for _ in request][-1] in ("OK", ["OK", "OK"]):
                    self.states += [command[1:] for command in request if command[0] == "SET"]

    def __exit__(self, *_):
        self.done.set()
        for thread in self.threads:
            thread.join()


def rare_write():
    """Writes that lines of JSON cannot repeat, or that race with an expiry. Only database 0 has these keys."""
    r = random.randrange
    stream, hash_, brief, group, field = f"groups:{r(3)}", f"fields:{r(3)}", f"brief:{r(6)}", f"group{r(2)}", f"field{r(60)}"
    return random.choice((
        ("XADD", stream, "MAXLEN", 60, "*", "f", "x" * r(100)), ("XADD", stream, "*", "f", "y" * r(100)), ("XGROUP", "CREATE", stream, group, 0, "MKSTREAM"),
        ("XREADGROUP", "GROUP", group, f"worker{r(3)}", "COUNT", 2, "STREAMS", stream, random.choice(">>0")), ("XAUTOCLAIM", stream, group, f"worker{r(3)}", 200, 0, "COUNT", 2),
        ("EVAL", "local p = redis.call('XPENDING', KEYS[1], ARGV[1]) return p[2] and redis.call(ARGV[2], KEYS[1], ARGV[1], p[2])", 1, stream, group, "XACK"),
        ("XGROUP", "DELCONSUMER", stream, group, f"worker{r(30)}"),
        ("HSET", hash_, field, "v" * r(200)), ("HSET", hash_, field, "w" * r(200)), ("HPEXPIRE", hash_, random.choice((r(1, 900), 10**8)), "FIELDS", 1, field),
        ("HPERSIST", hash_, "FIELDS", 1, field), ("HINCRBYFLOAT", hash_, "number", 0.1),
        ("RPUSH", brief, *["z" * 300] * r(1, 5)), ("PEXPIRE", brief, r(1, 300)), ("PERSIST", brief), ("RENAME", brief, f"brief:{r(6)}"),
        ("SETBIT", "many bits", r(10**6), 1), ("PEXPIRE", "many bits", random.choice((r(1, 900), 10**8))),
        ("PFADD", "visitors", r(10**6)), ("SETBIT", "bits", r(10**5), 1), ("GEOADD", "couriers", r(90), r(80), field), ("ONCE", uuid.uuid4().hex, "INCR", "orders"),
    ))


def details(client):
    """What `contents` leaves out."""
    found = {(name, "fields"): [left > 0 for left in client("HPTTL", name, "FIELDS", 60, *[f"field{i}" for i in range(60)])] for name in map("fields:{}".format, range(3))}
    for stream in map("groups:{}".format, range(3)):
        found[stream, "groups"] = client("XINFO", "GROUPS", stream)
        for group in "group0", "group1":
            pending = client("XPENDING", stream, group, "-", "+", 1000)
            found[stream, group] = pending if isinstance(pending, Err) else [(entry, worker, count) for entry, worker, _, count in pending]
    return found
