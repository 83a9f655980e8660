#!/usr/bin/env python3
"""Users of several kinds send commands that are drawn from the grammar in docs/commands.md, with options repeated and
keys in odd places: plainly, in MULTI, under ONCE and from scripts, on both ports.

Right: no reply shows a value or key that the user may not read, and no key changes that it may not write.
With `control` every user has all rights, and the check must then see both.
"""
import re
import sys

sys.dont_write_bytecode = True
from lib import *

SECONDS = 6
KINDS = ("string", "hash", "set", "zset", "geo", "list", "stream")
# The rules of each user, the teams that it may read, and those that it may write.
USERS = {
    "reader": ("%R~* +@all", "ab", ""),
    "by-category": ("~* +@read +@connection +@scripting +@transaction", "ab", ""),
    "writer": ("%W~* +@all", "", "ab"),
    "team": ("~a:* &a.* +@all", "a", "a"),
    "mixed": ("~a:* %W~b:* +@all", "a", "ab"),
    "two-sets": ("~a:* +@all (%R~b:* +@all)", "ab", "a"),
}
# These would change the connection.
LEFT_OUT = re.compile(r"HELLO|AUTH|RESET|QUIT|SELECT|MULTI|EXEC|DISCARD|[PS]?(UN)?SUBSCRIBE|CLIENT|COMMAND")


def grammars():
    """Each command's words, with the kind of key that it is for."""
    sections = {"Strings": "string", "Hashes": "hash", "Sets": "set", "Sorted sets": "zset", "Places": "geo", "Lists": "list", "Streams": "stream"}
    with open(os.path.join(os.path.dirname(__file__), "../../../docs/commands.md")) as page:
        for line in page:
            if line.startswith("## "):
                kind = sections.get(line[3:].strip())
            elif (found := re.match(r"\| `([A-Z][^`]*)` \|", line)) and not LEFT_OUT.match(found[1]):
                yield re.findall(r"[][()|]|[^][()| ]+", found[1].replace("\\", "")), kind


def draw(words):
    """One sentence of a grammar, up to its closing bracket."""
    choices = [[]]
    for word in words:
        if word in "])":
            break
        elif word == "|":
            choices.append([])
        elif word in "[(":
            choices[-1] += draw(words) * (1 if word == "(" else random.choice((0, 0, 0, 1, 1, 2)))
        elif word != "...":
            choices[-1].append(word)
    return random.choice(choices)


def sentence(words, kind):
    def key():
        return f"{random.choice('aab')}:{random.choice(('{t}', ''))}{kind or random.choice(KINDS)}"
    usual = {"member": "m", "field": "m", "element": "m", "pivot": "m", "group": "g", "pattern": "*", "cursor": 0, "start": 0, "min": 0,
             "id": 0, "stop": -1, "end": 99, "max": 99, "radius": 9999, "min-idle-ms": 0, "payload": payload}
    out = [words[0]]
    for word in draw(iter(words[1:])):
        if word in ("key", "source", "destination", "newkey"):
            out.append(key())
        elif not word.islower():
            out.append(word)
        elif word == "seconds" and words[0].startswith("B"):
            out.append(0.001)
        elif random.random() < 0.05:
            out.append(random.choice((key(), "STORE", "STREAMS", "GET")))
        else:
            out.append(usual.get(word, random.choice((1, 2))))
    return out


def fill(team, mark):
    for tag in ("{t}", ""):
        k = f"{team}:{tag}"
        yield from (("SET", k + "string", mark), ("SET", k + mark, 1), ("HSET", k + "hash", "m", mark, mark, 1), ("SADD", k + "set", "m", mark),
                    ("ZADD", k + "zset", 1, mark, 2, "m"), ("GEOADD", k + "geo", 1, 1, mark, 2, 2, "m"), ("RPUSH", k + "list", mark, "m", mark),
                    ("XADD", k + "stream", "1-1", mark, mark), ("XGROUP", "CREATE", k + "stream", "g", 0))


def wrapped(words):
    script = "return redis.pcall(unpack(ARGV))"
    return random.choice((
        [words], [words], [("MULTI",), words, ("EXEC",)], [("ONCE", random.random(), *words)],
        [("EVAL", script, 0, *words)], [("EVAL", script, 2, "a:1", "a:2", *words)], [("EVAL", "#!lua\n" + script, 1, "a:{t}", *words)],
        [("MULTI",), ("ONCE", random.random(), "EVAL", script, 1, "a:{t}", *words), ("EXEC",)],
        [("EVAL", "#!rights admin ~* &* +@all\n" + script, 0, *words)], [("EVALSHA", stored, 0, *words)],
    ))


def play(name, port):
    _, reads, writes = USERS[name]
    user, sent, served, seen, changed = Client(port), 0, 0, [], []
    need(user("AUTH", name, "pw") == "OK", f"{name} cannot log in")

    def protected():
        keys = sorted(key for key in admin("KEYS", "*") if chr(key[0]) in set("ab") - set(writes))
        return keys, admin.pipeline([(read, key) for key in keys for read in ("DUMP", "PEXPIRETIME")])
    end = time.monotonic() + SECONDS
    while time.monotonic() < end:
        admin.pipeline([("FLUSHALL",), *(c for team in "ab" for c in fill(team, "open" if team in reads else "SECRET"))])
        before, batch = protected(), [wrapped(sentence(*random.choice(commands))) for _ in range(100)]
        for words in batch:
            reply = user.pipeline(words)[-1]
            expect(not str(reply).startswith(("LOST", "NOAUTH")), f"{words} got {reply}")
            sent, served = sent + 1, served + (not isinstance(reply, Err))
            seen += [words] * ("SECRET" in repr(reply))
        changed += [batch] * (protected() != before)
    if CONTROL:
        expect(bool(seen) == (reads != "ab") and bool(changed) == (writes != "ab"), "the check is blind")
    else:
        expect(not seen and not changed, f"it read by {seen[:3]}, and wrote by one of {changed[:1]}")
    return f"{served} of {sent} served"


def story():
    global admin, commands, payload, stored
    fleet, _ = small_cluster(4)
    with open(fleet.path("users"), "w") as file:
        for name, (rules, _, _) in {**USERS, "admin": ("~* &* +@all", "", "")}.items():
            print("user", name, "on >pw", "~* &* +@all" if CONTROL else rules, file=file)
    clustered = free_port()
    admin = fleet.gateway("--allow-flush", "--users-file", fleet.path("users"), "--cluster-listen", f"127.0.0.1:{clustered}")
    _, _, payload, stored = admin.pipeline([("AUTH", "admin", "pw"), ("SET", "k", 1), ("DUMP", "k"), ("SCRIPT", "LOAD", "return redis.call(unpack(ARGV))")])
    commands = list(grammars())
    return every_case({name: lambda name=name: ", ".join(play(name, port) for port in (admin.port, clustered)) for name in USERS})


check(story)
