#!/usr/bin/env python3
"""Clients send pipelines of 40 writes to new keys, and then to some that another gateway writes too. Their gateway is killed, and one node with it, as in a wave without notice.

Right: what a gateway that dies leaves applied of a pipeline is its first commands (docs/clients.md). The control kills only the gateway.
"""
from lib import *

DEPTH, ROUNDS = 40, 12


def story():
    fleet, reader = small_cluster(24)
    shared = [("INCR", f"shared:{i}") for i in range(20)]
    port, unanswered, holes = free_port(), 0, []

    def write(cut_short):
        client = Client(port)
        while True:
            keys = [f"{name}:{i}" for name in [uuid.uuid4().hex] for i in range(DEPTH)]
            errors = [reply for reply in client.pipeline([("SET", key, 1) for key in keys] + shared) if isinstance(reply, Err)]
            if errors:
                return cut_short.extend([keys] if errors[0].startswith("LOST") else [])

    def compete():
        client = Client(reader.port)
        while True:
            client.pipeline(shared)
    threading.Thread(target=compete, daemon=True).start()
    for _ in range(ROUNDS):
        fleet.start("doomed", "gateway", "--listen", f"127.0.0.1:{port}", "--seed", fleet.addresses(fleet.awake()))
        need(Client(port).insist("GET", "nothing") is None, "the gateway does not serve")
        cut_short, nodes = [], [] if CONTROL else [random.choice(fleet.awake())]
        threads = [threading.Thread(target=write, args=(cut_short,), daemon=True) for _ in range(4)]
        for thread in threads:
            thread.start()
        time.sleep(random.uniform(0.5, 1))
        fleet.kill("doomed", *nodes)
        for thread in threads:
            thread.join()
        for name in nodes:
            fleet.restart(name)
        time.sleep(4)
        need(within(40, fleet.healthy), fleet.health())
        for keys in cut_short:
            applied = "".join("x" if value else "." for value in reader.insist("MGET", *keys))
            unanswered += 1
            if ".x" in applied:
                say(applied)
                holes.append(applied)
    expect(not holes, f"{len(holes)} of {unanswered} pipelines that were cut short have later writes without earlier ones, such as {holes[:1]}")
    return f"each of {unanswered} pipelines that were cut short left only its first writes"


check(story)
