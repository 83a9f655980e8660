#!/usr/bin/env python3
"""A gateway stands still for 1 s just as a pipeline of INCRs reaches it. The pipeline is still under way when its client, like go-redis, closes
at its timeout of 3 s. 0.1 s later the client sends it again to the same gateway.

Right (docs/gateway.md, Resends): the client closed after waiting more than the hold, so the resend gets UNKNOWN, and no key is counted twice.
The pipeline is slow because the nodes pause, once its first writes are saved.
Control: the gateway's pause of 1 s comes a moment later, so it has read the pipeline's first bytes."""
from lib import *

PAUSE = float(os.environ.get("PAUSE", 1))


def story():
    fleet, client = small_cluster(8, nodes=5)
    nodes, twice = fleet.awake(), []
    for trial in range(3):
        keys = [f"k{trial}:{i}" for i in range(40000)]
        pipeline = b"".join(b"*2\r\n$4\r\nINCR\r\n$%d\r\n%s\r\n" % (len(key), key.encode()) for key in keys)
        first, second = Client(client.port, patient=True), Client(client.port, timeout=60, patient=True)
        need(first("PING") == second("PING") == "PONG", "no gateway")

        def send():
            try:
                first.socket.sendall(pipeline)
            except OSError:
                pass
        if not CONTROL:
            fleet.freeze("gateway")
        began = time.monotonic()
        threading.Thread(target=send, daemon=True).start()
        if not CONTROL:
            time.sleep(PAUSE)
            fleet.wake("gateway")
        need(within(2, lambda: client("GET", keys[0]) == b"1", 0.002), "the pipeline does not begin")
        fleet.freeze(*nodes)
        if CONTROL:
            fleet.freeze("gateway")
            time.sleep(PAUSE)
            fleet.wake("gateway")
        time.sleep(began + 3 - time.monotonic())
        first.socket.shutdown(socket.SHUT_RDWR)
        first.file.close()
        first.socket.close()
        time.sleep(0.1)
        threading.Timer(0.3, fleet.wake, nodes).start()
        replies = second.pipeline([("INCR", key) for key in keys])
        need(within(30, fleet.healthy), "the cluster did not heal")
        twice.append(sum(client.insist("MGET", *keys[i:i + 2000]).count(b"2") for i in range(0, len(keys), 2000)))
        say(f"the resend's first reply is {replies[0]!r:.50}, and {twice[-1]} keys are at 2")
    finding = f"in three trials, {twice} keys were counted twice"
    expect(not any(twice), finding)
    return finding


check(story)
