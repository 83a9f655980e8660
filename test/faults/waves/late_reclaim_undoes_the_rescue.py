#!/usr/bin/env python3
"""All spot machines get 30 s of notice from a mock of AWS's metadata service. Two on-demand machines stay, and every shard is anchored.
The cloud takes the machines LATE (10) s after the time that it named, which AWS calls approximate. It never withdraws the notice.
With NOTICE=-1 LATE=140 the nodes first see it after that time, and go over two minutes later.

Right (docs/operations.md): after "all spot machines, with notice", an anchored shard "serves reads". No confirmed write is missing.
Control (CONTROL=1): the machines are taken 2 s after that time.
"""
from cells import *

SHARDS, LATE = 24, 2 if CONTROL else float(E("LATE", 10))


def story():
    market = Cells(SHARDS, founding=(), on_demand=2)
    need(within(60, lambda: market.status()["shards"].get("anchored") == SHARDS), "not every shard has an anchor")
    doomed, added, done = market.machines(*POOLS), {f"cart{i}": set() for i in range(100)}, threading.Event()

    def write(user):
        client, n = market.client(), 0
        while not done.is_set():
            key, n = random.choice(list(added)), n + 1
            if client("SADD", key, f"{user}.{n}") == 1:
                added[key].add(f"{user}.{n}".encode())
            done.wait(0.003)
    users = [threading.Thread(target=write, args=(i,), daemon=True) for i in range(6)]
    for user in users:
        user.start()

    deadline = int(time.time() + float(E("NOTICE", 31)))
    market.notices.update({market.ip[name]: deadline for name in doomed})
    for moment in 1, LATE - 0.5:
        time.sleep(max(0, deadline + moment - time.time()))
        say(f"{moment} s after the named time:", market.command("status").stdout.partition("\n")[0])
    time.sleep(max(0, deadline + LATE - time.time()))
    system("nft", "add element ip t gone { %s }" % ", ".join(market.ip[name] for name in doomed))
    market.kill(*doomed)
    done.set()
    for user in users:
        user.join()

    def unreadable():
        client = market.client()
        return next((reply for key in added if isinstance(reply := client("SCARD", key), Err)), None)
    wrong = []
    if not within(20, lambda: not unreadable()):
        wrong.append(f"20 s after the machines went, {market.status()['shards']['unavailable']} of {SHARDS} shards serve no read, and need `recover`")
        market.recover()
        need(within(60, lambda: not unreadable()), f"after the recovery, {unreadable()}")
    client = market.client()
    if lost := sum(len(members - set(client.insist("SMEMBERS", key))) for key, members in added.items()):
        wrong.append(f"{lost} of {sum(map(len, added.values()))} confirmed writes are gone")
    expect(not wrong, "; ".join(wrong))
    return f"every shard serves reads, with all {sum(map(len, added.values()))} confirmed writes"


check(story, private=True)
