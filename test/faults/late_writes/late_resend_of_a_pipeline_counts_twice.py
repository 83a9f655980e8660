"""Ten clients each send the pipeline INCR rq:a, INCR rq:b, INCR rq:c, on three tags, as redis-py's pipeline(transaction=False) does. Each has a timeout of 3 s, and then sends it again.
They loop, so some pipelines are under way when four of six nodes pause for 16 s.

Right (P196, P199): no key counts twice, since every resend comes within a moment of the close before it.
CONTROL=1 pauses for 7 s. TAGS=1 gives the keys one tag."""
from lib import *

ONE_TAG = os.environ.get("TAGS") == "1"


def story():
    fleet, client = small_cluster(4)
    resent, done = [], threading.Event()

    def work(number):
        worker = Client(client.port, timeout=3, patient=True)
        for n in range(10**9):
            if done.is_set():
                return
            keys, tries = [f"rq:{{{number}.{n}{'' if ONE_TAG else k}}}{k}" for k in "abc"], 1
            while str((replies := worker.pipeline([("INCR", key) for key in keys]))[-1]).startswith("LOST"):
                tries += 1
            if tries > 1:
                resent.append((keys, replies))
    workers = [threading.Thread(target=work, args=(n,), daemon=True) for n in range(20)]
    for worker in workers:
        worker.start()
    for _ in range(3):
        time.sleep(2)
        fleet.freeze(*(names := random.sample(fleet.awake()[:6], 4)))
        time.sleep(7 if CONTROL else 16)
        fleet.wake(*names)
        time.sleep(3)
    done.set()
    for worker in workers:
        worker.join()
    results = [(replies, [int(client.insist("GET", key) or 0) for key in keys]) for keys, replies in resent]
    for result in {str([str(r)[:25] for r in replies]) + str(counts) for replies, counts in results}:
        say(result)
    twice = sum(max(counts) > 1 for _, counts in results)
    denied = sum(any(str(reply).startswith("NOTAPPLIED") and count for reply, count in zip(*result)) for result in results)
    finding = f"of {len(results)} resent pipelines, {twice} counted a key twice, and {denied} got NOTAPPLIED for a write that has applied"
    expect(not twice and not denied, finding)
    return finding


check(story)
