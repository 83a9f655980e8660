#!/usr/bin/env python3
"""A client subscribes to 32 channels. Four of six nodes pause for 17 s. Meanwhile others count its subscriptions.

Right: PUBSUB NUMSUB and PUBLISH give 1, or fail. The subscriber stays connected throughout, and gets every message.
Control: the pause lasts 5 s."""
from lib import *

CHANNELS = [f"room{i}" for i in range(32)]


def story():
    fleet, client = small_cluster(16)
    listener, done, counts = Client(client.port, timeout=10), threading.Event(), []
    for channel in CHANNELS:
        need(listener("SUBSCRIBE", channel)[0] == b"subscribe", "SUBSCRIBE failed")

    def count(words):
        own = Client(client.port, timeout=60, patient=True)
        while not done.wait(0.1):
            if not isinstance(reply := own(*words), Err):
                counts.append((words[0], reply if words[0] == "PUBLISH" else reply[1]))
    threads = [threading.Thread(target=count, args=[("PUBLISH", c, "x") if i % 2 else ("PUBSUB", "NUMSUB", c)], daemon=True) for i, c in enumerate(CHANNELS)]
    for t in threads:
        t.start()
    fleet.freeze("n1", "n2", "n3", "n4")
    time.sleep(5 if CONTROL else 17)
    fleet.wake("n1", "n2", "n3", "n4")
    time.sleep(6)
    done.set()
    for t in threads:
        t.join()
    for _ in range(sum(name == "PUBLISH" for name, _ in counts)):
        need(listener._read()[0] == b"message", "the subscriber did not last")
    finding = f"NUMSUB gave 0 for a live subscriber {counts.count(('PUBSUB', 0))} times, and PUBLISH gave 0 for {counts.count(('PUBLISH', 0))} messages that it got"
    expect(all(n == 1 for _, n in counts), finding)
    return finding


check(story)
