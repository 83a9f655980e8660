#!/usr/bin/env python3
"""Two founded cells' running times are an hour apart. With no fault, items are moved between keys that have half an hour to live.

Right: a subscriber hears of no expiry.
Control: both keys of each command are in one cell."""
from parted import *

CASES = [("RPUSH A 1 2", "RPUSH B 3", "LMOVE A B LEFT LEFT"), ("SADD A 1 2", "SADD B 3", "SMOVE A B 1"), ("SET A 1", "SET B 2", "COPY B A REPLACE"), ("SET A 1", "SET B 2", "RENAME B A")]


def story():
    m, behind, _ = parted_cells()
    client, tags = m.client(), {True: [], False: []}
    for i in range(200):
        tags[m.locate(f"{{t{i}}}")["leader"] in behind].append(f"{{t{i}}}")
        if min(map(len, tags.values())) >= 2:
            break
    need(client("CONFIG", "SET", "notify-keyspace-events", "Ex") == "OK", "events are off")
    subscriber = m.client()
    subscriber("SUBSCRIBE", "__keyevent@0__:expired")
    time.sleep(2)
    for case in CASES:
        name = case[2].split()[0]
        keys = {"A": tags[True][0] + name, "B": tags[CONTROL][1] + name + "-other"}
        for command in *case[:2], "EXPIRE A 1800", "EXPIRE B 1800", case[2]:
            need(not isinstance(reply := client(*[keys.get(word, word) for word in command.split()]), Err), f"{command} got {reply}")
    client("SET", "last", "x", "PX", 2000)
    told = list(iter(lambda: subscriber._read()[2], b"last"))
    expect(not told, "`expired` was published for " + ", ".join(f"{key.decode()} (TTL {client('TTL', key)})" for key in told))
    return "no live key was said to have expired"


check(story, private=True)
