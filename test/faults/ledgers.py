"""Clients that move money across tags in every way, and the judge of what they saw. transfers_in_trouble.py has the faults.

An account is a balance and a list, to which each write adds its name. So the lists at the end say which writes applied, and in what order."""
import collections
import graphlib
import itertools

from lib import *

MOVE = """local r = {}
for i, k in ipairs{a, b} do
  redis.call('SET', k, (redis.call('GET', k) or 0) + (2 * i - 3) * ARGV[2])
  r[i] = redis.call('RPUSH', k .. 'log', ARGV[1])
end
"""
DECLARED = "local a, b = KEYS[1], KEYS[2] " + MOVE
SCRIPTS = {
    "declared": DECLARED + "return r",
    "undeclared": "local a, b = ARGV[3], ARGV[4] " + MOVE + "return r",
    "pointer": "local a, b = KEYS[1], redis.call('GET', 'to:' .. ARGV[4]:sub(2, -2)) " + MOVE + "return r",
    "strays late": "local a, b = KEYS[1], ARGV[4] " + MOVE + "return r",
    "large": DECLARED + "redis.call('HINCRBY', ARGV[5] .. 'big0', r[1] % 3, 1) redis.call('HINCRBY', ARGV[5] .. 'big1', r[1] % 3, -1) return r",
    "expiring": DECLARED + "for _, k in ipairs{a, b} do if redis.call('INCR', k .. 'e') == 1 then redis.call('PEXPIRE', k .. 'e', 15) end end return r",
    "raises": DECLARED + "error('on purpose')",
}
KEYS_GIVEN = {"undeclared": 0, "pointer": 1, "strays late": 1}
UNDECLARED = [*KEYS_GIVEN, "read script", "large"]
SINGLE = ["push", "length"]
PLAIN = [*SINGLE, "push", "multi", "multi", "lengths", "total", "brief", "briefs"]
MIXES = [SINGLE, PLAIN, [*PLAIN, *SCRIPTS, "read script", "lmove", "ring", "hashes"], [*SCRIPTS]]
PIPELINES = [SINGLE, [*SINGLE, "length", "length"], [*SINGLE, "length", "multi"]]
UNSURE = ("UNKNOWN", "LOST")


class Op:
    """One atomic request. `saw` has the length of each of its accounts' lists, as it left them."""
    amount, name, after, saw, error, token = 0, None, None, None, None, False

    def __init__(self, kind, accounts):
        self.kind, self.accounts = kind, accounts

    def __repr__(self):
        return f"<{self.kind} {self.name} {self.accounts} gateway {self.gateway} {self.began:.3f}-{self.ended:.3f} {self.saw or self.error}>"


class Bank:
    def __init__(self, name, size, ports, upgraded, mixes=MIXES):
        """Each batch draws from one of the mixes. `upgraded(gateway)` says whether it may use tokens and undeclared keys."""
        self.upgraded, self.mixes = upgraded, mixes
        self.name, self.ports, self.accounts = name, ports, [f"{{{name}{i}}}" for i in range(size)]
        self.ring, self.pair = [a + "ring" for a in self.accounts[:4]], [a + "brief" for a in self.accounts[:2]]
        self.ops, self.cut_short, self.wrong, self.names, self.done = [], [], [], itertools.count(), threading.Event()

    def open(self, client):
        commands = [("MSET", *[w for a in self.accounts for w in ("to:" + a[1:-1], a)]), ("RPUSH", self.ring[0], *range(12)), ("LTRIM", self.ring[0], 0, 11)]
        commands += [("HSET", f"{self.name}big{i}", *[w for f in range(3, 1500) for w in (f, "x" * 60)]) for i in range(2)]
        for command in commands:
            need(not isinstance(reply := client.insist(*command), Err), f"{command[0]} gave {reply}")
        self.threads = [threading.Thread(target=self._work, args=(g, depth), daemon=True) for g in range(len(self.ports)) for depth in (1, 4, 24)]
        for t in self.threads:
            t.start()

    def close(self):
        self.done.set()
        for t in self.threads:
            t.join()

    def _draw(self, kind, tokens=False):
        op = Op(kind, random.sample(self.accounts, 1 if kind in ("push", "length") else 2))
        a, b = op.accounts[0], op.accounts[-1]
        logs = [k + "log" for k in op.accounts]
        if kind in SCRIPTS or kind in ("multi", "watch", "push"):
            op.name, op.amount, op.token = b"%d" % next(self.names), random.randrange(1, 100) * (a != b), tokens and kind not in ("raises", "undeclared") and random.random() < 0.2
        once = ("ONCE", op.name + self.name.encode()) if op.token else ()
        multi = lambda commands: [("MULTI",), *([once] if once else []), *commands, ("EXEC",)]
        pushes, keys = [("RPUSH", log, op.name) for log in logs], [a, b, *logs][:KEYS_GIVEN.get(kind, 4)]
        op.commands = {
            "push": lambda: [(*once, *pushes[0])],
            "length": lambda: [("LLEN", *logs)],
            "lengths": lambda: multi(("LLEN", log) for log in logs),
            "read script": lambda: [("EVAL_RO", "return {redis.call('LLEN', KEYS[1]), redis.call('LLEN', ARGV[1])}", 1, *logs)],
            "multi": lambda: multi([("DECRBY", a, op.amount), ("INCRBY", b, op.amount), *pushes]),
            "watch": lambda: multi(pushes),
            "total": lambda: [("MGET", *self.accounts)],
            "lmove": lambda: [("LMOVE", *random.sample(self.ring, 2), "LEFT", "RIGHT")],
            "ring": lambda: multi(("LRANGE", key, 0, -1) for key in self.ring),
            "hashes": lambda: multi(("HMGET", f"{self.name}big{i}", 0, 1, 2) for i in range(2)),
            "brief": lambda n=random.random(): multi(("SET", key, n, "PX", 40) for key in self.pair),
            "briefs": lambda: [("MGET", *self.pair)],
        }.get(kind, lambda: [(*once, "EVAL", SCRIPTS[kind], len(keys), *keys, op.name, op.amount, a, b, self.name)])()
        return op

    def _send(self, client, gateway, ops):
        began = time.monotonic()
        replies = iter(client.pipeline([c for op in ops for c in op.commands]))
        for op in ops:
            *_, reply = itertools.islice(replies, len(op.commands))
            op.began, op.ended, op.gateway = getattr(op, "began", began), time.monotonic(), gateway
            op.error = reply if isinstance(reply, Err) else Err("WATCH broke") if op.kind == "watch" and reply is None else None
            if op.error:
                if not op.error.startswith((*UNSURE, "NOTAPPLIED", "WATCH")) and "on purpose" not in op.error:
                    self.wrong.append(f"an error that is not promised: {op}")
            elif op.name or op.kind in ("length", "lengths", "read script"):
                op.saw = [reply] if isinstance(reply, int) else reply[-2:]
            elif not self._whole(op.kind, reply):
                self.wrong.append(f"a read saw part of a transaction: {op} {reply!r:.100}")

    @staticmethod
    def _whole(kind, reply):
        return {
            "total": lambda: sum(int(v or 0) for v in reply) == 0,
            "hashes": lambda: all(int(x or 0) == -int(y or 0) for x, y in zip(*reply)),
            "ring": lambda: sorted(int(v) for part in reply for v in part) == list(range(12)),
            "briefs": lambda: None in reply or reply[0] == reply[1],
        }.get(kind, lambda: True)()

    def _work(self, gateway, depth):
        try:
            client = Client(self.ports[gateway], timeout=25)
            while not self.done.is_set():
                self._batch(client, gateway, depth)
        except Exception:
            self.wrong.append(f"a reply of the wrong shape: {traceback.format_exc()}")

    def _batch(self, client, gateway, depth):
        if not client.socket and client("PING") != "PONG":
            return time.sleep(0.1)
        new = self.upgraded(gateway)
        ops = [self._draw(kind, new) for kind in random.choices([k for k in random.choice(self.mixes) if new or k not in UNDECLARED], k=depth)]
        if depth == 1 and random.random() < 0.5:
            ops = [op := self._draw("watch")]
            replies = client.pipeline([("UNWATCH",), ("WATCH", *op.accounts), *[("GET", a) for a in op.accounts]])
            if any(isinstance(reply, Err) for reply in replies):
                client("UNWATCH")
                return time.sleep(0.05)
            op.commands[1:1] = [("SET", a, int(v or 0) + sign * op.amount) for a, v, sign in zip(op.accounts, replies[2:], (-1, 1))]
        self._send(client, gateway, ops)
        for earlier, later in itertools.pairwise(op for op in ops if op.saw):
            later.after = earlier
        if lost := [op for op in ops if op.name and not op.token and op.kind != "raises" and (op.error or "").startswith("LOST")]:
            self.cut_short.append(lost)
        for op in ops:
            if op.token and (op.error or "").startswith(UNSURE):
                self._send(Client(self.ports[0]), 0, [op])
                op.error = op.error and Err("UNKNOWN twice")
            op.commands = None
        self.ops += ops
        time.sleep(0.05 if all(op.error for op in ops) else random.random() * 0.004)

    def books(self, client):
        """Reads every list, once each key has shown that it is not locked. Whatever a write changed must be there whole."""
        keys = [a + part for a in self.accounts for part in ("", "log", "e")] + self.ring + self.pair + [f"{self.name}big{i}" for i in range(2)]
        stuck = lambda: [(k, r) for k, r in zip(keys, client.pipeline([("PERSIST", k) for k in keys])) if isinstance(r, Err)]
        expect(within(10, lambda: not stuck()), f"keys cannot be written: {stuck()[:3]}")
        self._send(client, 0, reads := [self._draw(kind) for kind in ("total", "ring", "hashes")])
        expect(not self.wrong and not any(op.error for op in reads), f"{len(self.wrong)} wrong replies: {self.wrong[:3] or reads}")
        logs, named = {a: client.insist("LRANGE", a + "log", 0, -1) for a in self.accounts}, {op.name: op for op in self.ops if op.name}
        places = collections.defaultdict(list)
        for a, log in logs.items():
            for name in log:
                places[name].append(a)
        for name, accounts in places.items():
            expect(sorted(accounts) == sorted(named[name].accounts), f"{named[name]} applied to {accounts}")
        for a, log in logs.items():
            owed = sum(named[n].amount * (-1 if named[n].accounts[0] == a else 1) for n in log)
            expect(int(client.insist("GET", a) or 0) == owed, f"the balance of {a} is not the sum of its transfers")
        return {a: [named[n] for n in log] for a, log in logs.items()}

    def judge(self, logs, killed_at):
        """`killed_at` has the (gateway, time) of each kill before which no command can have failed."""
        applied = {op for log in logs.values() for op in log}
        for op in self.ops:
            if op.name and op.saw:
                expect(all(logs[a][n - 1:n] == [op] for a, n in zip(op.accounts, op.saw)), f"{op} is {'elsewhere' if op in applied else 'lost'}")
            elif op.name:
                expect(op.error.startswith(UNSURE) or op not in applied, f"{op} applied")
        before = collections.defaultdict(list)
        cuts = [lost for lost in self.cut_short if any(g == lost[0].gateway and 0 < at - lost[0].began < 0.7 for g, at in killed_at)]
        for lost in cuts:
            for earlier, later in itertools.pairwise(lost):
                if later in applied:
                    expect(earlier in applied, f"a dead gateway left {later} without {earlier}")
                    before[later].append(earlier)
        for log in logs.values():
            for earlier, later in itertools.pairwise(log):
                before[later].append(earlier)
        answered = [op for op in self.ops if op.saw]
        for op in answered:
            before[op] += [op.after] if op.after else []
            for a, n in [] if op.name else zip(op.accounts, op.saw):
                expect(n <= len(logs[a]), f"{op} saw a write that is lost")
                before[op] += logs[a][max(n - 1, 0):n]
                for later in logs[a][n:n + 1]:
                    before[later].append(op)
        moments = sorted([(op.began, False, op) for op in {*answered, *applied}] + [(op.ended, True, op) for op in answered], key=lambda m: m[:2])
        for i, (_, ends, op) in enumerate(moments):
            before[i].append(i - 1)
            before[i if ends else op].append(op if ends else i)
        try:
            graphlib.TopologicalSorter(before).prepare()
        except graphlib.CycleError as e:
            cycle = [op for op in e.args[1] if isinstance(op, Op)]
            raise Wrong(f"no order explains these {len(cycle)}: {cycle[:30]}")
        ends = collections.Counter(op.error.split()[0] if op.error else "answered" for op in self.ops)
        return f"{self.name}: {dict(ends)}, {len(cuts)} pipelines cut short"

    def judge_backup(self, restored, logs, began):
        for a, log in restored.items():
            expect(log == logs[a][:len(log)], f"the backup's {a} is no past state")
            missing = [op for op in logs[a][len(log):] if op.saw and op.ended < began]
            expect(not missing, f"a backup begun at {began:.3f} lacks {missing[:3]}")
