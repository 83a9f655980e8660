#!/usr/bin/env python3
"""A cell starts while its frames are late, as under congestion. Then the network is well again. Every clock is right.

Five nodes reach each other through proxies. All are killed and started 8 s later, and for the first 12 s the proxies hold
all bytes for 2.5 s. With BEFORE=path/to/older/spotkv the cell is founded on that release, and only one
node is restarted, on SPOTKV, during the congestion.

Right: 20 s after the cluster is healthy again, a lock of 300 ms lapses within 0.8 s, and the status blames no clock.
Control: the same congestion begins 3 s after the start.
"""
import asyncio

import lib
from lib import *

LATE, BEFORE, delay = float(os.environ.get("LATE", 2.5)), os.environ.get("BEFORE"), [0]
loop = asyncio.new_event_loop()


async def carry(reader, writer):
    queue = asyncio.Queue()

    async def deliver():
        while True:
            due, data = await queue.get()
            await asyncio.sleep(max(0, due - loop.time()))
            if not data:
                return writer.close()
            writer.write(data)
    task, data = loop.create_task(deliver()), True
    while data:
        try:
            data = await reader.read(65536)
        except OSError:
            data = b""
        queue.put_nowait((loop.time() + delay[0], data))
    await task


def proxy(target):
    port, (host, to) = free_port(), target.split(":")

    async def accept(reader, writer):
        try:
            far_reader, far_writer = await asyncio.open_connection(host, int(to))
        except OSError:
            return writer.close()
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))
    asyncio.run_coroutine_threadsafe(asyncio.start_server(accept, "127.0.0.1", port), loop).result()
    return f"127.0.0.1:{port}"


def lapse(client, key):
    need(client.insist("SET", key, "x", "PX", 300) == "OK", "SET failed")
    began = time.monotonic()
    within(20, lambda: client("GET", key) is None, 0.02)
    return time.monotonic() - began


def story():
    threading.Thread(target=loop.run_forever, daemon=True).start()
    fleet, new = Fleet(memory_mb=128), lib._binary
    lib._binary = BEFORE or new
    for i in range(1, 6):
        at = free_address()
        fleet.node(f"n{i}", f"p{i}", f"z{i % 3}", "--advertise", proxy(at), at=at)
    fleet.seeds = fleet.place["n1"][-1]
    fleet.found(10)
    client = fleet.gateway()
    keys = fleet.key_of_each_shard(10)
    need(lapse(client, keys[0]) < 0.8, "locks are late from the start")
    names = ["n5"] if BEFORE else list(fleet.address)
    fleet.kill(*names)
    time.sleep(8)
    lib._binary, delay[0] = new, 0 if CONTROL else LATE
    for name in names:
        fleet.restart(name)
    time.sleep(3 * CONTROL)
    delay[0] = LATE
    time.sleep(12)
    delay[0] = 0
    need(within(60, fleet.healthy), "the cluster did not get healthy")
    time.sleep(20)
    took = [round(lapse(client, key), 2) for key in keys]
    advice = [a for a in fleet.status().get("advice") or [] if "clocks" in a]
    expect(max(took) < 0.8 and not advice, f"20 s after the congestion, locks of 300 ms last {took} s. {' '.join(advice)}")
    return f"locks of 300 ms last {took} s"


check(story, private=True)
