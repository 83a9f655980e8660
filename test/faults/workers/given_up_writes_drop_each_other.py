"""Clients of ONE gateway write to Sidekiq's keys in a stall of 6 s, and time out after 3 s. No write comes later than theirs.

Right: they go on, and yield only to a later write of the same job through another gateway.
So the keys end as on one Valkey that is paused for as long. CONTROL=1 makes the jobs differ, and the bulk 64 jobs. VALKEY=1 pauses one Valkey.
"""
from lib import *
from valkeys import Valkey


def story():
    if os.environ.get("VALKEY"):
        client = Valkey()
        stalled = [client.process]
    else:
        fleet, client = small_cluster(1)
        stalled = [fleet.processes[name] for name in fleet.voters("retry")[:4]]
    other, bulk = ("2" if CONTROL else ""), (64 if CONTROL else 65)
    need(client("LPUSH", "queue:again", "tick") == 1, "no push")
    for process in stalled:
        process.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    sent = [[("LPUSH", "queue:again", "tick" + other)],
            [("RPUSH", "queue:piped", "a"), ("RPUSH", "queue:piped", "a" + other), ("RPUSH", "queue:piped", "b")],
            [("ZADD", "retry", 1, "job"), ("ZADD", "retry", 2, "job" + other), ("ZADD", "retry", 3, "last")],
            [("ZADD", "schedule", *[w for n in range(bulk) for w in (n, f"bulk{n}")])],
            *[[("ZADD", "schedule", n, f"single{n}")] for n in range(10)]]
    threads = [threading.Thread(target=Client(client.port, timeout=3, patient=True).pipeline, args=(commands,)) for commands in sent]
    for thread in threads:
        thread.start()
        time.sleep(0.05)
    time.sleep(5)
    for process in stalled:
        process.send_signal(signal.SIGCONT)
    time.sleep(6)
    reader = Client(client.port, timeout=70, patient=True)
    got = {"a push like a confirmed, earlier one": (reader("LLEN", "queue:again"), 2),
           "a pipeline's pushes": (reader("LRANGE", "queue:piped", 0, -1), [b"a", b"a" + other.encode(), b"b"]),
           "a pipeline's second score and its last": (reader("ZMSCORE", "retry", "job" + other, "last"), [b"2", b"3"]),
           "a bulk and ten other clients' jobs": (reader("ZCARD", "schedule"), bulk + 10)}
    wrong = [f"{name}: {has}, not {wanted}" for name, (has, wanted) in got.items() if has != wanted]
    expect(not wrong, "; ".join(wrong))
    return "every given-up write applied once"


check(story)
