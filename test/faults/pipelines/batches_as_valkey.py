#!/usr/bin/env python3
"""Twelve connections send random pipelines across tags, each on keys of its own and one shared counter, so that they share trains.
They mix plain commands, MULTIs and scripts with declared and undeclared keys, on small and large collections in two databases.

Right: every reply is the one that Valkey gives. It needs valkey-server."""
import lib
from lib import *

SECONDS = int(os.environ.get("SECONDS_", 15))
SCRIPT = """local replies, at = {}, 1
while ARGV[at] do
  if ARGV[at] == 'raise' then error('on purpose') end
  local reply = redis.pcall(unpack(ARGV, at + 1, at + ARGV[at]))
  replies[#replies + 1], at = reply, at + 1 + ARGV[at]
end
return replies"""
# A letter is a key of that type (a: any), M a member, N a small number, V a value and I the next stream ID.
FORMS = [form.split() for form in """SET s V, GET s, APPEND s M, INCR s, GETDEL s, SET s N NX, MSET s V s V, MSETNX s N s N, MGET s s s, STRLEN s, SETRANGE s N M,
EXISTS a a, TYPE a, EXPIRE a 5000, PERSIST a, EXPIRE a 5000 NX, RENAME s s, RENAMENX l l, COPY h h REPLACE, COPY z z, COPY x x, COPY l l DB 1,
RPUSH l M V, LPUSH l M, LPOP l, RPOP l N, LLEN l, LINDEX l M, LRANGE l -3 -1, LMOVE l l LEFT RIGHT, LREM l 1 M, LSET l N M, LINSERT l BEFORE M M, LPOS l M, LTRIM l 1 -2, LMPOP 2 l l LEFT,
HSET h M V, HGET h M, HDEL h M M, HLEN h, HINCRBY h M N, HMGET h M M, HEXPIRE h 5000 FIELDS 1 M, HPERSIST h FIELDS 1 M, HSETNX h M N,
SADD t M M, SREM t M, SCARD t, SISMEMBER t M, SMOVE t t M, SINTERCARD 2 t t, SUNIONSTORE t t t, SDIFFSTORE t t t,
ZADD z M M, ZINCRBY z N M, ZREM z M, ZCARD z, ZRANK z M, ZRANGE z 0 N WITHSCORES, ZPOPMIN z, ZPOPMAX z N, ZCOUNT z N M, ZRANGESTORE z z 0 M, ZUNIONSTORE z 2 z z AGGREGATE MAX,
ZREMRANGEBYRANK z 0 N, ZRANGEBYSCORE z M +inf LIMIT 0 3, ZMPOP 2 z z MIN, XADD x I f V, XADD x MAXLEN M I f N, XLEN x, XREVRANGE x + - COUNT 2, XTRIM x MAXLEN M,
XGROUP CREATE x g 0 MKSTREAM, XREADGROUP GROUP g c COUNT 2 STREAMS x >, XPENDING x g, XREAD COUNT 1 STREAMS x x 0 0, LLEN a, HGET a M""".split(",")]


class Writer:
    def __init__(self, number):
        self.number, self.ids = number, iter(range(1, 10**9))

    def command(self, keys):
        """Returns a command, and adds its keys to a list."""
        def word(w):
            if w in list("slhtzxa"):
                keys.append(f"{{{self.number}:{random.randrange(3)}}}{random.choice('slhtzx') if w == 'a' else w}")
                return keys[-1]
            return {"M": random.randrange(random.choice([8, 600])), "N": random.randrange(1, 5), "I": next(self.ids),
                    "V": str(random.random()) * random.choice([1, 1, 1, 1, 30, 1500])}.get(w, w)
        if random.random() < 0.02:
            name, kind, each = random.choice([("RPUSH", "l", 1), ("SADD", "t", 1), ("HSET", "h", 2), ("ZADD", "z", 2)])
            return [name, word(kind), *[m for m in range(600) for _ in range(each)]]
        return [word(w) for w in (random.choice(["DEL a a", "PEXPIRE a 0", "RENAME h h", "RENAME z z"]).split() if random.random() < 0.03 else random.choice(FORMS))]

    def script(self, raises=False):
        keys = []
        words = [w for _ in range(random.randrange(1, 7)) for c in [self.command(keys)] for w in (len(c), *c)]
        keys = keys[:random.choice([0, 1, 2, 99, 99])]
        return ["EVAL", SCRIPT, len(keys), *keys, *words, *["raise"] * raises]

    def request(self, scripts):
        one = lambda: self.script() if random.random() < scripts else self.command([])
        if (die := random.random()) < 0.15:
            return [["MULTI"], *[one() for _ in range(random.randrange(1, 5))], ["EXEC"]]
        return [["INCR", "shared"] if die < 0.25 else ["SELECT", random.randrange(2)] if die < 0.26 else self.script(True) if die < 0.26 + scripts / 8 else one()]


def plain(reply):
    return [plain(r) for r in reply] if isinstance(reply, list) else reply.split()[0] if isinstance(reply, Err) else reply


def story():
    fleet, client = small_cluster(32)
    need(within(30, lambda: format_of(client) >= 6), "the format did not rise")
    valkey = subprocess.Popen(["valkey-server", "--bind", "127.0.0.1", "--port", str(port := free_port()), "--save", ""], stdout=subprocess.DEVNULL, cwd=fleet.dir)
    valkey.ends_by = signal.SIGKILL
    lib._processes.append(valkey)
    need(Client(port).insist("PING") == "PONG", "Valkey did not start")
    end, compared, wrong, refused, numbers = time.monotonic() + SECONDS, [], [], [], iter(range(10**6))

    def compare():
        writer, ours, theirs = Writer(next(numbers)), Client(client.port), Client(port)
        while time.monotonic() < end:
            scripts = random.choice([0, 0.2, 0.9])
            commands = [c for _ in range(random.choice([1, 5, 40])) for c in writer.request(scripts)]
            wanted = theirs.pipeline([["EVAL", "error('x')", 0] if c[-1] == "raise" else c for c in commands])  # since Valkey would keep its writes
            for command, got, want in zip(commands, ours.pipeline(commands), wanted):
                if isinstance(got, Err) and got.startswith(("NOTAPPLIED", "UNKNOWN")):
                    return refused.append(got)
                if plain(got) != plain(want) and command[-1] != "shared":
                    return wrong.append(f"{[str(w)[:20] for w in command][:60]} gave {got!r:.400}, not {want!r:.400}")
            compared.append(len(commands))

    def work():
        while time.monotonic() < end:
            compare()
    threads = [threading.Thread(target=work, daemon=True) for _ in range(12)]
    for t in threads:
        t.start()
    for t in threads:
        t.join()
    for line in wrong[:10] + refused[:5]:
        say(line)
    expect(not wrong and not fleet.ended(), f"{len(wrong)} connections got a wrong reply in {sum(compared)} commands; ended: {fleet.ended()}")
    need(sum(compared) > 1000, "too few commands were served")
    return f"{sum(compared)} replies were Valkey's, and {len(refused)} connections were left after a refusal"


check(story)
