"""A client's `ZADD schedule 100 order7` meets a stall. Its gateway then pauses for 75 s, and the nodes come back. The client times out after 3 s, and closes.
Through a second gateway it sets the score to 200, which is confirmed and read back. Then the first gateway wakes.

Right (P16, P197, guarantees.md): such a write applies "up to a minute after its client has timed out", so the score stays 200.
CONTROL=1 uses the key `rq:schedule`, which is patient too."""
from lib import *

KEY = "rq:schedule" if CONTROL else "schedule"


def story():
    fleet, client = small_cluster(4)
    other = Client(free_port())
    fleet.start("other", "gateway", "--listen", f"127.0.0.1:{other.port}", "--seed", fleet.addresses(fleet.awake()))
    need(other.insist("ZCARD", KEY) == 0, "the second gateway does not serve")
    stalled = fleet.voters(KEY)[:4]
    fleet.freeze(*stalled)
    first = socket.create_connection(("127.0.0.1", client.port))
    first.sendall(b"ZADD %s 100 order7\r\n" % KEY.encode())
    time.sleep(2)
    fleet.freeze("gateway")
    time.sleep(1)
    first.close()
    closed = time.monotonic()
    time.sleep(10)
    fleet.wake(*stalled)
    time.sleep(3)
    need(not isinstance(other.insist("ZADD", KEY, 200, "order7"), Err), "the later write failed")
    time.sleep(closed + float(os.environ.get("PAUSE", 75)) - time.monotonic())
    need((score := other.insist("ZSCORE", KEY, "order7")) == b"200", f"the score is {score} before the gateway wakes")
    fleet.wake("gateway")
    changed = within(10, lambda: other.insist("ZSCORE", KEY, "order7") != b"200", 0.1)
    expect(not changed, f"{time.monotonic() - closed:.0f} s after its client closed, the old write replaced the confirmed score 200 by {other('ZSCORE', KEY, 'order7')}")
    return "the confirmed score stayed"


check(story)
