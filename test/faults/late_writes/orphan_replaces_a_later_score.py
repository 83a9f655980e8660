"""A client's `ZADD schedule 100 order7` and `ZADD schedule 100 order8`, and another's `ZADD schedule 100 order9`, meet a stall. Their gateway then pauses for 12 s,
and the nodes come back. The clients time out after 3 s, and close. Through a second gateway order7 gets the score 200, and order8 is removed. Then the first gateway wakes.

Right: the confirmed writes stand, and order9, which nobody has touched since, is scheduled. CONTROL=1 lets the first gateway wake before the later writes."""
from lib import *


def story():
    fleet, client = small_cluster(4)
    other = Client(free_port())
    fleet.start("other", "gateway", "--listen", f"127.0.0.1:{other.port}", "--seed", fleet.addresses(fleet.awake()))
    need(other.insist("ZCARD", "schedule") == 0, "the second gateway does not serve")
    fleet.freeze(*(stalled := fleet.voters("schedule")[:4]))
    first, second = (socket.create_connection(("127.0.0.1", client.port)) for _ in range(2))
    first.sendall(b"ZADD schedule 100 order7\r\nZADD schedule 100 order8\r\n")
    second.sendall(b"ZADD schedule 100 order9\r\n")
    time.sleep(3)
    first.close()
    second.close()
    time.sleep(0.5)
    fleet.freeze("gateway")
    time.sleep(5)
    fleet.wake(*stalled)
    if CONTROL:
        fleet.wake("gateway")
    time.sleep(4)
    for later in ("ZADD", "schedule", 200, "order7"), ("ZREM", "schedule", "order8"):
        need(not isinstance(other.insist(*later), Err), "a later write failed")
    time.sleep(3)
    fleet.wake("gateway")
    time.sleep(6)
    left = other.insist("ZRANGE", "schedule", 0, -1, "WITHSCORES")
    expect(left == [b"order9", b"100", b"order7", b"200"], f"the schedule is {left}")
    return "the confirmed writes stand, and the other job is kept"


check(story)
