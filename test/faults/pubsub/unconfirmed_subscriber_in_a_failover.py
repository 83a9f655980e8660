#!/usr/bin/env python3
"""A client's SUBSCRIBE waits at a paused gateway. A message is published through another, and then the channel's leader is killed.
The gateway wakes, and confirms the subscription.

Right: the subscriber gets the message. The terms allow a miss before the confirmation, as in unconfirmed_subscriber_in_a_stall_on_valkey.py.
Control: the leader lives."""
from lib import *


def story():
    fleet, subscriber = small_cluster(1)
    publisher = Client(free_port())
    fleet.start("second", "gateway", "--listen", f"127.0.0.1:{publisher.port}", "--seed", fleet.addresses(fleet.awake()))
    need(within(30, lambda: format_of(subscriber) >= 8) and publisher.insist("SET", "up", 1) == "OK", "the gateways are not ready")
    leader = fleet.voters("result")[0]
    fleet.freeze("gateway")
    subscriber.socket.sendall(b"SUBSCRIBE result\r\n")
    time.sleep(0.1)
    need(isinstance(publisher("PUBLISH", "result", "done"), int), "PUBLISH failed")
    if not CONTROL:
        fleet.kill(leader)
    need(publisher.insist("SET", "up", 2) == "OK", "the shard has no leader")
    fleet.wake("gateway")
    need((reply := subscriber._read())[0] == b"subscribe", f"SUBSCRIBE got {reply}")
    need(isinstance(publisher("PUBLISH", "result", "later"), int), "PUBLISH failed")
    first = subscriber._read()[-1]
    finding = f"the subscriber's first message is {first}"
    expect(first == b"done", finding)
    return finding


check(story)
