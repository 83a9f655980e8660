#!/usr/bin/env python3
"""A leaderboard of 20 MB is built under a temporary name, and renamed. A consumer reads the feed with --keyed. There is no fault.

Right: it goes on, and the new key's own lines give its value. CONTROL=1 has a board of 2 MB.
"""
from feeds import *


def story():
    fleet, client = small_cluster(2, nodes=5, memory_mb=512)
    feed, members = Feed(fleet), [f"{i:0200}" for i in range(10_000 if CONTROL else 100_000)]

    def add(some):
        for i in range(0, len(some), 1000):
            need(client.insist("ZADD", "{board}next", *[word for member in some[i:i + 1000] for word in (int(member), member)]) == 1000, "ZADD failed")
    add(members[:len(members) // 2])
    feed.ship()
    feed.await_base()
    since = date()
    add(members[len(members) // 2:])
    need(client.insist("RENAME", "{board}next", "{board}top") == "OK" and client("ZREM", "{board}top", members[0]) == 1, "the rename failed")
    done = feed.changes("--since", since, "--until", "now", "--keyed", "--match", "*top")
    expect(done.returncode == 0, done.stderr)
    consumer, text = Valkey(settings="appendonly no\n"), ""
    for line in (json.loads(keyed.split("\t", 1)[1]) for keyed in done.stdout.splitlines()):
        if line["op"] == "part":
            text += line["text"]
            if line.get("more"):
                continue
            line, text = json.loads(text), ""
        consumer.pipeline(commands_of(line))
    (got,) = consumer.pipeline([("ZRANGE", "{board}top", 0, -1)])
    expect(got == [member.encode() for member in members[1:]], f"the consumer has {len(got)} of {len(members) - 1} members")
    return f"the consumer has all {len(got)} members"


check(story)
