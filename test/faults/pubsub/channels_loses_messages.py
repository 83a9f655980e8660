"""One consumer of Django Channels' usual Redis layer is sent 600 messages. Other consumers of its process end, about 25 a second,
as when browsers leave. The cluster has no fault.

Right: the consumer gets nearly all, as on Valkey. Wrong: it loses over 1%. A consumer that ends cancels the process's shared
BZPOPMIN, and a message is gone if its pop was under way. The race is the library's, but a pop takes far longer here.
CONTROL=1 lets no consumer end, and CONTROL=valkey uses Valkey. It needs channels, channels_redis and redis-py."""
import asyncio
import os
import random

import lib
from valkeys import Valkey


async def play(url, others_end):
    from channels_redis.core import RedisChannelLayer
    layer, got = RedisChannelLayer([url]), set()
    own = await layer.new_channel()

    async def consume(channel):
        while True:
            got.add((await layer.receive(channel))["n"])

    async def come_and_go():
        while others_end:
            consumer = asyncio.create_task(consume(await layer.new_channel()))
            await asyncio.sleep(random.random() * 0.4)
            consumer.cancel()

    async def send():
        sender = RedisChannelLayer([url])
        for n in range(600):
            await sender.send(own, {"type": "show", "n": n})
            await asyncio.sleep(0.03)
    tasks = [asyncio.create_task(work) for work in (consume(own), *(come_and_go() for _ in range(5)))]
    await asyncio.to_thread(asyncio.run, send())
    await asyncio.sleep(7)
    lib.need(not tasks[0].done(), "the consumer has ended")
    return 600 - len(got)


def story():
    lib._environment["GOMAXPROCS"] = "2"
    if (mode := os.environ.get("CONTROL")) == "valkey":
        client = Valkey()
    else:
        _, client = lib.small_cluster(16)
    lost = asyncio.new_event_loop().run_until_complete(play(f"redis://127.0.0.1:{client.port}", mode != "1"))
    lib.expect(lost <= 6, f"{lost} of 600 messages never came")
    return f"{lost} of 600 messages never came"


if __name__ == "__main__":
    lib.check(story)
