#!/usr/bin/env python3
"""A subscriber's gateway pauses while 20 messages are published through another, and each PUBLISH counts it. Then the nodes pause for 4 s.

Meanwhile it sends UNSUBSCRIBE, and reads up to the confirmation, as a client does that drains a channel.
Right: it gets all 20, or its connection is closed.
Control: the pause ends before the UNSUBSCRIBE.
"""
from lib import *



def story():
    fleet, subscriber = small_cluster(2)
    nodes, publisher = fleet.awake(), Client(free_port())
    fleet.start("other", "gateway", "--listen", f"127.0.0.1:{publisher.port}", "--seed", fleet.addresses(nodes))
    need(subscriber.insist("SUBSCRIBE", "orders")[2] == 1, "SUBSCRIBE failed")
    need(publisher.insist("PUBLISH", "orders", "first") == 1 and subscriber._read()[2] == b"first", "no message arrives")
    fleet.send(signal.SIGSTOP, "gateway")
    time.sleep(0.1)
    counts = [publisher("PUBLISH", "orders", i) for i in range(20)]
    need(counts == [1] * 20, f"PUBLISH gave {counts}")
    fleet.send(signal.SIGSTOP, *nodes)
    time.sleep(0.1)
    fleet.send(signal.SIGCONT, "gateway")
    mending = threading.Timer(4, fleet.send, (signal.SIGCONT, *nodes))
    mending.start()
    if CONTROL:
        time.sleep(8)
    got, reply = [], subscriber("UNSUBSCRIBE", "orders")
    try:
        while reply[0] == b"message":
            got.append(int(reply[2]))
            reply = subscriber._read()
    except ConnectionError:
        return "the subscriber was disconnected"
    mending.join()
    time.sleep(5)
    if isinstance(reply, Err) or isinstance(pong := subscriber("PING"), Err):
        return "the subscriber was disconnected"
    expect(got == list(range(20)), f"the subscriber got {len(got)} of 20 messages that were confirmed, and counted it, before its UNSUBSCRIBE. "
           f"That was answered as usual, and the connection still answers {pong}")
    return "the subscriber got all 20 messages"


check(story)
