"""Usage: python channels_site.py LAYER HOST:PORT, where LAYER is a class under channels_redis.

A browser's order goes to a Channels worker, which tells every browser in a group. The worker loads this as its settings.
"""

import asyncio
import os
import sys

import redis.asyncio
from asgiref.testing import ApplicationCommunicator
from channels.consumer import AsyncConsumer
from channels.generic.websocket import AsyncWebsocketConsumer
from channels.routing import ChannelNameRouter

from rounds import PATIENCE, expect, rounds, worker

if __name__ == "__main__":
    os.environ.update(DJANGO_SETTINGS_MODULE="channels_site", LAYER=sys.argv[1], REDIS_URL=f"redis://{sys.argv[2]}")

INSTALLED_APPS = ["channels"]
ASGI_APPLICATION = "channels_site.application"
CHANNEL_LAYERS = {"default": {"BACKEND": f"channels_redis.{os.environ['LAYER']}", "CONFIG": {"hosts": [os.environ["REDIS_URL"]]}}}


class Kitchen(AsyncConsumer):
    async def cook(self, message):
        for state in "cooking", "ready":
            await self.channel_layer.group_send("orders", {"type": "show", "text": f"{message['order']} {state}"})


class Tracker(AsyncWebsocketConsumer):
    groups = ["orders"]

    async def receive(self, text_data):
        await self.channel_layer.send("kitchen", {"type": "cook", "order": text_data})

    async def show(self, message):
        await self.send(message["text"])


application = ChannelNameRouter({"kitchen": Kitchen.as_asgi()})


async def open_browser():
    browser = ApplicationCommunicator(Tracker.as_asgi(), {"type": "websocket"})
    await browser.send_input({"type": "websocket.connect"})
    expect((await browser.receive_output(PATIENCE))["type"], "websocket.accept")
    return browser


async def await_subscriptions():
    """Pub/sub keeps nothing for those who have yet to subscribe, and the layer does not wait for a confirmation."""
    async with redis.asyncio.from_url(os.environ["REDIS_URL"]) as kv, asyncio.timeout(PATIENCE):
        while not all(count for _, count in await kv.pubsub_numsub("kitchen", "asgi__group__orders")):
            await asyncio.sleep(0.1)


async def order(browsers, n):
    await browsers[n % 2].send_input({"type": "websocket.receive", "text": str(n)})
    for browser in browsers:
        expect([(await browser.receive_output(PATIENCE))["text"] for _ in range(2)], [f"{n} cooking", f"{n} ready"])


if __name__ == "__main__":
    with worker("django-admin", "runworker", "kitchen"), asyncio.Runner() as loop:
        browsers = [loop.run(open_browser()) for _ in range(2)]
        if "PubSub" in os.environ["LAYER"]:
            loop.run(await_subscriptions())
        rounds(lambda n: loop.run(order(browsers, n)))
