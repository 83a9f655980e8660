#!/usr/bin/env python3
"""redis-py's asyncio client, over TLS, gives a pipeline up at its timeout and closes that connection. It then sets the pipeline's last key on another open connection to the same gateway, and gets OK.
asyncio closes by sending TLS's close_notify, and keeps the socket until the other side has answered that.

long: no fault. The pipeline has 1,500 SETs, and is given up just after it was sent. pause: the gateway stands still for 1 s, and the pipeline has four.
Right (P16): an unanswered write never applies after a later command on its key through the same gateway, once the close has reached that.
Control: no TLS. It needs redis-py and `openssl`."""
import asyncio

import redis.asyncio

from lib import *


def story():
    fleet, _ = small_cluster(8, nodes=5)
    cert, key, port = fleet.path("cert"), fleet.path("key"), free_port()
    system("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1",
           "-days", 30, "-out", cert, "-keyout", key)
    fleet.start("door", "gateway", "--listen", f"127.0.0.1:{port}", "--seed", fleet.addresses(fleet.awake()), *[] if CONTROL else ["--tls-cert", cert, "--tls-key", key])
    other = Client(fleet.gateway().port)
    time.sleep(1)

    async def trial(case, n):
        kv, second = (redis.asyncio.from_url(f"redis://127.0.0.1:{port}" if CONTROL else f"rediss://127.0.0.1:{port}?ssl_ca_certs={cert}") for _ in range(2))
        need(await second.ping() and await kv.ping(), "the gateway does not serve")
        pipeline, cart = kv.pipeline(transaction=False), f"cart:{case}:{n}"
        for i in range(1500 if case == "long" else 3):
            pipeline.set(f"item:{case}:{n}:{i}", 1)
        pipeline.set(cart, "old")
        if case == "pause":
            fleet.freeze("door")
            threading.Timer(1, fleet.wake, ["door"]).start()
        sending = asyncio.create_task(pipeline.execute())
        await asyncio.sleep(0.5 if case == "pause" else 0.002)
        given_up = sending.cancel()  # as asyncio.timeout does
        await asyncio.wait([sending])
        await asyncio.sleep(0.003)  # so that the close has certainly come
        need(await second.set(cart, "new"), "the later write failed")
        await asyncio.sleep(1.5)
        return given_up, other.insist("GET", cart) == b"old"

    def play(case):
        given_up = [overwritten for counts, overwritten in (asyncio.run(trial(case, n)) for n in range(10)) if counts]
        need(given_up, "no pipeline was given up in time")
        finding = f"{sum(given_up)} of {len(given_up)} pipelines that were given up overwrote the confirmed write"
        expect(not any(given_up), finding)
        return finding
    return every_case({case: lambda case=case: play(case) for case in ("long", "pause")})


check(story)
