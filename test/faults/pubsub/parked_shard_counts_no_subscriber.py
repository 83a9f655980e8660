#!/usr/bin/env python3
"""A client subscribes to a channel. Three of five machines get SIGTERM, so the shards park. 20 s later the subscribers are counted.

Right: PUBSUB NUMSUB gives 1 and PUBSUB CHANNELS names the channel, or they fail. The subscriber stays connected, and gets a message once machines have come.
Control: one machine goes, and nothing parks."""
import lib
from lib import *


def story():
    lib._environment["GOMAXPROCS"] = "2"
    fleet, client = small_cluster(4, nodes=5, memory_mb=128)
    listener = Client(client.port, timeout=40)
    need(listener("SUBSCRIBE", "news")[2] == 1 and client("PUBSUB", "NUMSUB", "news") == [b"news", 1], "SUBSCRIBE failed")
    control = CONTROL
    fleet.send(signal.SIGTERM, *["n5"] if control else ["n3", "n4", "n5"])
    need(control or within(40, lambda: isinstance(client("PUBLISH", "other", "x"), Err) and isinstance(client("SET", "k", "x"), Err)), "nothing parked")
    time.sleep(20)
    counted, channels = client("PUBSUB", "NUMSUB", "news"), client("PUBSUB", "CHANNELS")
    fleet.spot(range(6, 9))
    need(not isinstance(client.insist("PUBLISH", "news", "hello", seconds=40), Err) and listener._read()[2] == b"hello", "the subscriber did not last")
    finding = f"with a live subscriber, NUMSUB gave {counted} and CHANNELS {channels}"
    expect(isinstance(counted, Err) or counted == [b"news", 1], finding)
    return finding


check(story)
