#!/usr/bin/env python3
"""Five new machines join a cell of five together, while the way to the old ones is congested: 300 ms each way, for 8 s.
The first reaches an old seed, and the others reach the first, as they can where a name in DNS lists every machine.

fast: the new machines' wall clocks are two hours ahead.
mended: every clock is right. The cell was founded on clocks that were two hours behind, and they have been mended since.

Right (docs/guarantees.md, "Clocks"): no session with an hour to live is deleted, or loses any of its time.
Control: there is no congestion.
"""
import asyncio
import logging

from lib import *
from skew import Clocks

loop, delay = asyncio.new_event_loop(), [0]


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


def case(founders, newcomers):
    with Clocks(memory_mb=128) as fleet:
        old = [f"n{i}" for i in range(1, 6)]
        fleet.clocks(founders, *old)
        for i, name in enumerate(old):
            at = free_address()
            fleet.node(name, f"p{i}", f"z{i % 3}", "--advertise", proxy(at), at=at)
        fleet.found(4)
        fleet.clocks(0, *old)
        client, sessions = fleet.gateway(), [f"session{i}" for i in range(40)]
        time.sleep(5)
        need(all(client.insist("SET", s, "alive", "EX", 3600) == "OK" for s in sessions), "no sessions were saved")

        delay[0] = 0 if CONTROL else 0.3
        new = {f"n{i}": free_address() for i in range(6, 11)}
        fleet.clocks(newcomers, *new)
        for i, (name, at) in enumerate(new.items()):
            fleet.node(name, f"p{i}", f"z{i % 3}", at=at, seeds=new["n6"] if i else fleet.place["n1"][-1])
        time.sleep(8)
        delay[0] = 0
        time.sleep(10)
        left = [client.insist("TTL", s) for s in sessions]
        need(not any(isinstance(t, Err) for t in left), f"TTL gives {left[0]}")
        expect(min(left) > 3500, f"{left.count(-2)} of {len(sessions)} sessions with an hour to live were deleted")
        return "every session has its time left"


def story():
    logging.disable()  # asyncio reports each broken connection
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return every_case({"fast": lambda: case(0, 7200), "mended": lambda: case(-7200, 0)})


check(story, private=True)
