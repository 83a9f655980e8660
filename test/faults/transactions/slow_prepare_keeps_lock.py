#!/usr/bin/env python3
"""One shard loses its majority. A client then sends MSET lost x cart y, and closes its connection after 1 s.
The key `cart` is on a sound shard. Three of that shard's machines pause for 0.7 s just then. The gateway has --hold 20s. Another client reads `cart`, through another gateway.

Right: the sound key is free again within 5 s, since "if the home has not answered its prepare within 400 ms, the gateway releases the other shards".
Control: no pause.
"""
import sys

sys.dont_write_bytecode = True
from lib import *


def story():
    fleet, reader = small_cluster(32, nodes=9)
    port = free_port()
    fleet.start("patient", "gateway", "--listen", f"127.0.0.1:{port}", "--seed", fleet.addresses(fleet.awake()), "--hold", os.environ.get("HOLD", "20s"))
    need(within(10, lambda: Client(port)("PING") == "PONG"), "no gateway")
    lost = set(fleet.voters("lost")[:3])
    need(cart := next((k for k in map("cart:{}".format, range(100)) if len(lost & set(fleet.voters(k))) <= 1), None), "no other shard")
    save(reader, {cart: "tea"})
    fleet.kill(*lost)
    time.sleep(5)
    need(Client(port).insist("SET", cart, "tea") == "OK", "the other shard does not serve")
    fleet.freeze(*(paused := [] if CONTROL else [name for name in fleet.voters(cart) if name not in lost][:3]))
    threading.Thread(target=Client(port, timeout=1), args=("MSET", "lost", "x", cart, "y")).start()
    began = time.monotonic()
    time.sleep(0.6)
    fleet.wake(*paused)
    with Load(reader.port, [("GET", cart)]) as load:
        time.sleep(25)
    blocked = [at + took - began for at, took, reply in load.calls if took > 0.3 or isinstance(reply, Err)]
    finding = f"the sound key was last blocked {max(blocked, default=0):.1f} s after the MSET was sent, and {len(load.errors())} reads failed {load.errors()[:1]}"
    expect(max(blocked, default=0) < 5, finding)
    return finding


check(story)
