#!/usr/bin/env python3
"""A cache's plain reads, on a healthy cluster: MGET of three keys that every page needs and nobody writes, and of five that are missing.

They come evenly, 1,000 a second, from a pool of connections that grows as needed. One other client sets and deletes unrelated keys,
200 a second at most. There is no fault, and no transaction or script.

Right: no MGET fails, and 99 in 100 take under half a second. 19472a2 takes milliseconds.
The control's other client overwrites its keys in place of deleting them.
"""
import asyncio
import collections
import resource
from lib import *

RATE, SECONDS, CONNECTIONS = int(os.environ.get("RATE", 1000)), 20, 2000
POPULAR = ["menu", "prices", "flags"]


async def read_pages(port):
    idle, calls, room = [], [], asyncio.Semaphore(CONNECTIONS)

    async def page(number):
        try:
            reader, writer = idle.pop() if idle else await asyncio.open_connection("127.0.0.1", port)
            began = time.monotonic()
            writer.write(" ".join(["MGET", *POPULAR, *(f"user:{number}:{i}" for i in range(5))]).encode() + b"\r\n")
            line = await reader.readline()
            if line.startswith(b"*"):
                await reader.readuntil(b"$-1\r\n" * 5)
            calls.append((time.monotonic() - began, None if line.startswith(b"*") else line.decode().strip()))
            idle.append((reader, writer))
        finally:
            room.release()

    start, pages = time.monotonic(), []
    while time.monotonic() < start + SECONDS:
        await asyncio.sleep(start + len(pages) / RATE - time.monotonic())
        await room.acquire()
        pages.append(asyncio.create_task(page(len(pages))))
    await asyncio.gather(*pages)
    return calls


def story():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    _, client = small_cluster(16)
    within(10, lambda: client("MSET", "a", 1, "b", 2) == "OK")
    save(client, {key: b"x" for key in POPULAR})

    def sessions():
        while True:
            key = f"session:{random.random()}"
            yield "SET", key, 1
            yield ("SET", key, 2) if CONTROL else ("DEL", key)
    with Load(client.port, [sessions().__next__], pause=0.0025):
        calls = asyncio.run(read_pages(client.port))
    times, errors = sorted(took for took, _ in calls), collections.Counter(error for _, error in calls if error)
    finding = (f"{len(calls)} MGETs in {SECONDS} s, of which {errors.total()} failed {errors.most_common(1)}; "
               f"the median took {times[len(times) // 2]:.3f} s, and the 99th percentile {times[len(times) * 99 // 100]:.3f} s")
    expect(not errors and times[len(times) * 99 // 100] < 0.5, finding)
    return finding


check(story)
