#!/usr/bin/env python3
"""Orders come at a steady rate. Each is one MULTI on the user's key and on the stock of the same two items, on three shards.

Eight clients first measure how many a second the cluster can do. Then three times that is offered for 14 s, with no retries.
Right: it goes on serving near its capacity, and refuses the rest. The control offers half of the capacity.
"""
import asyncio, collections, resource
from lib import *

FACTOR = 0.5 if CONTROL else float(os.environ.get("FACTOR", 3))
ITEMS = int(os.environ.get("ITEMS", 2))
GATEWAYS = int(os.environ.get("GATEWAYS", 1))


async def offer(ports, order, rate, seconds):
    """Sends orders at a rate, or with none from eight clients in turn. Returns (seconds since the start, reply) for each."""
    idle, answers, began = {port: [] for port in ports}, [], time.monotonic()

    async def one():
        port = random.choice(ports)
        reader, writer = pair = idle[port].pop() if idle[port] else await asyncio.open_connection("127.0.0.1", port)
        commands = order()
        writer.write("".join(command + "\r\n" for command in commands).encode())
        for _ in commands:
            line = await reader.readline()
        for _ in range(int(line[1:]) if line.startswith(b"*") else 0):
            await reader.readline()
        answers.append((time.monotonic() - began, "ok" if line.startswith(b"*") else line.decode().strip()))
        idle[port].append(pair)

    async def repeat():
        while time.monotonic() < began + seconds:
            await one()

    tasks = [] if rate else [asyncio.create_task(repeat()) for _ in range(8)]
    for n in range(int(rate * seconds)):
        await asyncio.sleep(began + n / rate - time.monotonic())
        tasks.append(asyncio.create_task(one()))
    await asyncio.gather(*tasks)
    for _, writer in sum(idle.values(), []):
        writer.close()
    return answers


def story():
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    fleet, client = small_cluster(16)
    need(within(20, lambda: format_of(client) >= 3), "the cluster is not at format 3")
    keys = fleet.key_of_each_shard(16)
    ports = [client.port]
    for n in range(1, GATEWAYS):
        ports.append(free_port())
        fleet.start(f"gateway{n}", "gateway", "--listen", f"127.0.0.1:{ports[-1]}", "--seed", fleet.addresses(fleet.awake()))
        need(within(20, lambda: Client(ports[-1])("GET", "nothing") is None, pause=0.02), "a gateway does not serve")
    order = lambda: ["MULTI", f"INCR {{{random.choice(keys[ITEMS:])}}}user{random.randrange(10**6)}", *[f"DECR {item}" for item in keys[:ITEMS]], "EXEC"]
    served = lambda answers, since, until: sum(since <= t < until and reply == "ok" for t, reply in answers) / (until - since)
    capacity = served(asyncio.run(offer(ports, order, 0, 5)), 1, 5)
    answers = asyncio.run(offer(ports, order, FACTOR * capacity, 14))
    say("served in each second:", [round(served(answers, s, s + 1)) for s in range(14)])
    say(collections.Counter(reply for _, reply in answers).most_common(4))
    say(f"afterwards eight clients get {served(asyncio.run(offer(ports, order, 0, 3)), 1, 3):.0f} a second")
    got = served(answers, 6, 14)
    finding = f"the capacity is {capacity:.0f} a second; offered {FACTOR * capacity:.0f}, it served {got:.1f}"
    expect(got > capacity / 4, finding)
    return finding


check(story)
