#!/usr/bin/env python3
"""Each of a writer's transactions adds one entry to each of two streams. A reader sends XREAD BLOCK with `$` for both, again and again. No fault.

Right: every reply has the same transactions' entries for both streams, since a command takes effect at one moment.
Control: a Valkey (`valkey-server` on PATH) serves both."""
import lib
from lib import *


def story():
    if CONTROL:
        client = Client(free_port())
        server = subprocess.Popen(["valkey-server", "--bind", "127.0.0.1", "--port", str(client.port), "--save", ""], stdout=subprocess.DEVNULL)
        server.ends_by = signal.SIGKILL
        lib._processes.append(server)
        client.insist("PING")
    else:
        _, client = small_cluster(16)

    def case(a, b):
        done, torn = threading.Event(), []

        def write():
            writer, n = Client(client.port), 0
            while not done.wait(random.random() * 0.01):
                n += 1
                writer.pipeline([("MULTI",), ("XADD", a, "*", "order", n), ("XADD", b, "*", "order", n), ("EXEC",)])
        threading.Thread(target=write, daemon=True).start()
        for _ in range(500):
            time.sleep(random.random() * 0.01)
            reply = client("XREAD", "BLOCK", 5000, "STREAMS", a, b, "$", "$")
            need(isinstance(reply, list), f"XREAD gave {reply}")
            orders = {key.decode(): [int(entry[1][1]) for entry in entries] for key, entries in reply}
            if orders.get(a) != orders.get(b):
                torn.append(orders)
        done.set()
        expect(not torn, f"{len(torn)} of 500 replies have half a transaction, such as {torn[:1]}")
        return "500 replies were whole"
    return every_case({"two tags": lambda: case("orders", "payments"), "one tag": lambda: case("{shop}orders", "{shop}payments")})


check(story)
