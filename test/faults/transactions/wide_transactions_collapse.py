#!/usr/bin/env python3
"""Clients write 100 keys at a time with MSET, as a cache's set_many does, on 256 shards. No two commands share a key.

Eight clients first measure how many a second the cluster can do. Then three times that is offered for 14 s, with no retries.
Right: it goes on serving near its capacity, and refuses the rest. The control offers half of the capacity.
"""
import asyncio, collections, itertools, resource
from lib import *

FACTOR = 0.5 if CONTROL else float(os.environ.get("FACTOR", 3))


async def offer(port, order, rate, seconds):
    """Sends orders at a rate, or with none from eight clients in turn. Returns (seconds since the start, reply) for each."""
    idle, answers, began = [], [], time.monotonic()

    async def one():
        reader, writer = pair = idle.pop() if idle else await asyncio.open_connection("127.0.0.1", port)
        commands = order()
        writer.write("".join(command + "\r\n" for command in commands).encode())
        for _ in commands:
            line = await reader.readline()
        answers.append((time.monotonic() - began, "ok" if line.startswith(b"+OK") else "".join(c for c in line.decode().strip() if not c.isdigit())))
        idle.append(pair)

    async def repeat():
        while time.monotonic() < began + seconds:
            await one()

    tasks = [] if rate else [asyncio.create_task(repeat()) for _ in range(8)]
    for n in range(int(rate * seconds)):
        await asyncio.sleep(began + n / rate - time.monotonic())
        tasks.append(asyncio.create_task(one()))
    await asyncio.gather(*tasks)
    for _, writer in idle:
        writer.close()
    return answers


def story():
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    fleet, _ = small_cluster(256)
    client, numbers = fleet.gateway(), itertools.count()
    within(10, lambda: format_of(client) >= 3)
    order = lambda: ["MSET " + " ".join(f"key{next(numbers)} x" for _ in range(100))]
    served = lambda answers, since, until: sum(since <= t < until and reply == "ok" for t, reply in answers) / (until - since)
    capacity = served(asyncio.run(offer(client.port, order, 0, 5)), 1, 5)
    answers = asyncio.run(offer(client.port, order, FACTOR * capacity, 14))
    say("served in each second:", [round(served(answers, s, s + 1)) for s in range(14)])
    say(collections.Counter(reply for _, reply in answers).most_common(4))
    say(f"afterwards eight clients get {served(asyncio.run(offer(client.port, order, 0, 3)), 1, 3):.0f} a second")
    got = served(answers, 6, 14)
    finding = f"the capacity is {capacity:.0f} a second; offered {FACTOR * capacity:.0f}, it served {got:.1f}"
    expect(got > capacity / 4, finding)
    return finding


check(story)
