"""Two nodes of six fall silent 10 to 60 ms apart, as when a pool goes and one more machine crashes. Every shard keeps a majority, and serves again within a second or two.
120 clients read carts, one command at a time, and 120 increment job keys. If no command is still waiting after 3.5 s, the two wake and it is tried again. Otherwise they are killed.

Right: no command waits for over 10 s, and no patient one gets an error.
CONTROL=1 lets a second pass between the two.
"""
import collections
import lib
from lib import *


def story():
    lib._environment["GOMAXPROCS"] = "2"
    fleet, client = small_cluster(96)
    calls, waiting, end, rounds = [], {}, time.monotonic() + 120, 0

    def work(i):
        own = Client(client.port, timeout=100, patient=True)
        while True:
            words = ("INCR", f"rq:{random.randrange(10**4)}") if i % 2 else ("GET", f"cart:{random.randrange(10**4)}")
            waiting[i] = began = time.monotonic()
            reply = own(*words)
            del waiting[i]
            if isinstance(reply, Err) or time.monotonic() - began > 10:
                calls.append((words[0], round(time.monotonic() - began), str(reply)[:130]))
            time.sleep(0.02)

    def stuck():
        return sum(time.monotonic() - began > 3 for began in list(waiting.values()))
    for i in range(240):
        threading.Thread(target=work, args=[i], daemon=True).start()
    while not calls and time.monotonic() < end:
        need(within(30, fleet.healthy), "the cluster did not heal")
        time.sleep(1)
        rounds, gap = rounds + 1, 1 if CONTROL else random.uniform(0.01, 0.06)
        pair = random.sample(fleet.awake(), 2)
        fleet.send(signal.SIGSTOP, pair[0])
        time.sleep(gap)
        fleet.send(signal.SIGSTOP, pair[1])
        time.sleep(3.5)
        if stuck():
            fleet.kill(*pair)
            failing = sum(isinstance(r, Err) for r in client.pipeline([("GET", f"cart:{i}") for i in range(1000)]))
            say(f"{gap * 1000:.0f} ms apart: {stuck()} commands still wait, and {failing} of 1000 new reads fail")
            within(90, lambda: not stuck())
            break
        fleet.send(signal.SIGCONT, *pair)
    time.sleep(0.2)
    expect(not calls and not stuck(), f"in round {rounds}, by command, seconds and reply: {collections.Counter(calls).most_common(4)}")
    return f"no command failed or waited for 10 s in {rounds} rounds"


check(story)
