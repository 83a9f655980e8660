#!/usr/bin/env python3
"""A gateway's nearest voters are cut off from the other nodes, and still answer it. Keys of every kind are then changed in small ways
through another gateway, and read through the first in a MULTI across tags, which begins with one voter's word.

Right: each MULTI shows the change. The control has no cut.
"""
import base64, http.client
from market import *

MANY = " ".join(f"{i} m{i:040}" for i in range(300))
STREAM = "XADD @ 1-1 f v; XADD @ 2-1 f v; XGROUP CREATE @ g 0; XREADGROUP GROUP g c COUNT 1 STREAMS @ >"
MEMBER = f"m{7:040}"
CASES = [  # what a key begins as, its change, and a read that shows it
    ("SET @ a", "SET @ b", "GET @"), ("DEL @", "SET @ b", "GET @"), ("SET @ a", "DEL @", "EXISTS @"), ("SET @ a", "MOVE @ 1", "TYPE @"),
    ("SET @ a", "EXPIRE @ 9999", "EXPIRETIME @"), ("SET @ a EX 9999", "PERSIST @", "EXPIRETIME @"), ("SET @ a", "PEXPIREAT @ 1", "GET @"),
    ("SETRANGE @ 100000 a", "SETRANGE @ 5 b", "GETRANGE @ 5 5"),
    (f"HSET @ {MANY}", f"HSET @ 8 {MEMBER}", "HGET @ 8"), (f"HSET @ {MANY}", "HEXPIRE @ 9999 FIELDS 1 8", "HEXPIRETIME @ FIELDS 1 8"),
    (f"HSET @ {MANY}; HEXPIRE @ 9999 FIELDS 2 7 8", "HPERSIST @ FIELDS 1 8", "HEXPIRETIME @ FIELDS 1 8"),
    (f"RPUSH @ {MANY}", f"LSET @ 301 {MEMBER}", "LINDEX @ 301"), (f"SADD @ {MANY}", "SREM @ 7; SADD @ x", "SISMEMBER @ 7"),
    (f"ZADD @ {MANY}", f"ZADD @ 7.5 {MEMBER}", f"ZSCORE @ {MEMBER}"),
    (STREAM, "XACK @ g 1-1", "XPENDING @ g"), (STREAM, "XREADGROUP GROUP g c STREAMS @ >", "XPENDING @ g"), (STREAM, "XCLAIM @ g d 0 1-1", "XPENDING @ g"),
    (STREAM, "XGROUP SETID @ g 2-1", "XINFO GROUPS @"), (STREAM, "XGROUP CREATECONSUMER @ g d", "XINFO GROUPS @"), (STREAM, "XDEL @ 2-1", "XRANGE @ - +"),
]


def connect(m, gateway):
    client = Client(0)
    client.socket = socket.create_connection((m.ip[gateway], 6379), 30)
    client.file = client.socket.makefile("rb")
    need(client("AUTH", PASSWORD) == "OK", "AUTH failed")
    return client


def words(command, key):
    return command.replace("@", key).split()


def run(client, commands, key):
    for command in commands.split(";"):
        need(not isinstance(reply := client.insist(*words(command, key)), Err), f"{command:.40} gave {reply}")
    return reply


def conflicts(m):
    page = http.client.HTTPConnection(m.ip["g0"], 8000, timeout=30)
    page.request("GET", "/metrics", headers={"Authorization": b"Basic " + base64.b64encode(f":{PASSWORD}".encode())})
    return int(re.search(rb'outcome="conflict"} (\d+)', page.getresponse().read())[1])


def story():
    m = Market(dict.fromkeys(("a1", "a2", "b1", "b2", "c1", "c2"), 1), 4)
    others = m.key_of_each_shard(4)
    time.sleep(2)
    near, far = connect(m, "g0"), connect(m, "g1")
    cases = {f"case{i}": case for i, case in enumerate(CASES)}
    before = {key: run(near, f"{begin};{read}", key) for key, (begin, _, read) in cases.items()}
    time.sleep(2)
    if not CONTROL:
        system("nft", "add element ip t cut { %s }" % ", ".join(
            f"{m.ip[a]} . {m.ip[b]}, {m.ip[b]} . {m.ip[a]}" for a in m.machines("a") for b in m.machines("b", "c")))
    for key in others:
        run(far, "SET @ x", key)
    met = conflicts(m)
    for key, (_, change, read) in cases.items():
        need((now := run(far, f"{change};{read}", key)) != before[key], f"{read} does not show {change}")
        got = near.pipeline([("MULTI",), words(read, key), *[("GET", f"{{{other}}}absent") for other in others], ("EXEC",)])[-1]
        need(not isinstance(got, Err), f"EXEC gave {got}")
        expect(got[0] == now, f"after {change}, a MULTI's {read} gave {got[0]!r:.80} and not {now!r:.80}")
    met = conflicts(m) - met
    need(CONTROL or met, "no read met a stale voter")
    return f"all {len(cases)} changes were seen, and {met} stale reads were tried again"


check(story, private=True)
