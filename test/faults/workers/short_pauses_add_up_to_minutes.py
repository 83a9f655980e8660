"""A worker pops jobs, twenty a second, with no timeout. Its gateway stands still three times for 3.5 s, at 0, 7 and 20 s. Nothing else happens.

Right: the pop waits three times the length of a pause, so the worker goes on within about 15 s of the last.
CONTROL=1 leaves the first two pauses out. KEY=rq:n has it INCR that key instead, which release 0.10 holds back too.
"""
from lib import *

KEY = os.environ.get("KEY")


def story():
    fleet, client = small_cluster(2)
    need(client.insist("RPUSH", "jobs", *range(9000)) == 9000, "RPUSH failed")
    served = []

    def work():
        worker = Client(client.port, timeout=220, patient=True)
        while True:
            if not isinstance(worker(*(("INCR", KEY) if KEY else ("BRPOP", "jobs", 1))), Err):
                served.append(time.monotonic())
            time.sleep(0.05)
    threading.Thread(target=work, daemon=True).start()
    time.sleep(1)
    began = time.monotonic()
    for at in (0,) if CONTROL else (0, 7, 20):
        time.sleep(max(began + at - time.monotonic(), 0))
        fleet.freeze("gateway")
        time.sleep(3.4)
        fleet.wake("gateway")
    woke = time.monotonic()
    time.sleep(1)
    need(client.insist("SET", "other", 1) == "OK", "the gateway serves nobody")
    need(within(150, lambda: served[-1] > woke + 0.5), "the worker did not go on in 150 s")
    waited = next(at for at in served if at > woke + 0.5) - woke
    finding = f"the worker went on {waited:.0f} s after the last pause of 3.5 s"
    expect(waited < 20, finding)
    return finding


check(story)
