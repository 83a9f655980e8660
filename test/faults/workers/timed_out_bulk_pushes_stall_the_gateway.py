"""Twenty producers each send a pipeline of 1,000 pushes to `queue:mail`, into a stall of 4 s. They time out after 3 s, and give up.
Another client then sets and reads a cart, which has nothing to do with that queue.

Right: once the stall is over, the cart is served at once.
CONTROL=1 pushes to `rq:queue:mail`, which is patient too but leaves no orphans.
"""
from lib import *

QUEUE, PRODUCERS = "rq:queue:mail" if CONTROL else "queue:mail", int(os.environ.get("PRODUCERS", 20))


def story():
    fleet, client = small_cluster(4)
    save(client, {"cart": b"tea"})
    producers = [Client(client.port, timeout=3, patient=True) for _ in range(PRODUCERS)]
    need(all(producer("LPUSH", QUEUE, "x") for producer in producers), "a first push failed")
    threads = [threading.Thread(target=p.pipeline, args=([("LPUSH", QUEUE, f"{n}:{i}") for i in range(1000)],)) for n, p in enumerate(producers)]
    fleet.freeze("n1", "n2", "n3", "n4")
    for thread in threads:
        thread.start()
    time.sleep(4)
    fleet.wake("n1", "n2", "n3", "n4")
    time.sleep(5)
    with Load(client.port, [("SET", "cart", "tea"), ("GET", "cart")]) as load:
        time.sleep(40)
    times = sorted(took for _, took, _ in load.calls)
    finding = f"from 5 to 45 s after the stall, {len(load.errors())} of {len(times)} commands on the cart failed {load.errors()[:1]}. The median took {times[len(times) // 2]:.3f} s, and the longest {times[-1]:.1f} s"
    expect(not load.errors() and times[len(times) // 2] < 0.5, finding)
    return finding


check(story)
