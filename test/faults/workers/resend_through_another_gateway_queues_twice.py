"""A shard is stalled already when a client sends `LPUSH queue:x job`. The client times out after 3 s, and sends it again through a second gateway, as behind a load balancer.

Right: the first push had not applied when its client closed, so the job is queued once.
CONTROL=1 uses the key `rq:x`, which is patient too."""
from lib import *

KEY = "rq:x" if CONTROL else "queue:x"


def story():
    fleet, client = small_cluster(4)
    other = Client(free_port())
    fleet.start("other", "gateway", "--listen", f"127.0.0.1:{other.port}", "--seed", fleet.addresses(fleet.awake()))
    need(other.insist("LLEN", KEY) == 0, "the second gateway does not serve")
    fleet.freeze(*(stalled := fleet.voters(KEY)[:4]))
    time.sleep(4)
    waker = threading.Timer(4.5, fleet.wake, stalled)
    waker.start()
    need(isinstance(Client(client.port, timeout=3, patient=True)("LPUSH", KEY, "job"), Err), "the first push was answered")
    need(not isinstance(Client(other.port, timeout=9, patient=True)("LPUSH", KEY, "job"), Err), "the resend failed")
    waker.join()
    time.sleep(3)
    expect((jobs := other.insist("LLEN", KEY)) == 1, f"the job is queued {jobs} times")
    return "the job is queued once"


check(story)
