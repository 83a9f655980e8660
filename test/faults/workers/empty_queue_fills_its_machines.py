"""A producer and a worker pass jobs of 50 KB through the list `thumbnails`, 100 a second, for 40 s. The list never holds more than one job. Machines have --capacity-mb 100.

Right: the store is all but empty, so no write is refused for space.
CONTROL=1 names the worker's connection `impatient`, so that its pops get no hidden token.
"""
from lib import *


def story():
    fleet = Fleet("--capacity-mb", 100)
    fleet.spot(range(1, 7))
    fleet.found(4)
    client = fleet.gateway()
    need(client.insist("GET", "nothing") is None, "the cluster does not serve")
    worker, refused, passed, began = Client(client.port, patient=not CONTROL), [], 0, time.monotonic()

    def held():
        return max(machine["bytes"] for machine in fleet.status()["machines"]) // 10**6
    while time.monotonic() < began + 40:
        job = os.urandom(50000)
        if isinstance(reply := client("LPUSH", "thumbnails", job), Err):
            refused.append((round(time.monotonic() - began), reply))
            continue
        expect((reply := worker("BRPOP", "thumbnails", 1)) == [b"thumbnails", job], f"BRPOP gave {reply!r:.100}")
        passed += 1
        time.sleep(max(began + passed / 100 - time.monotonic(), 0))
    carts = sum(isinstance(reply, Err) for reply in [client("SET", f"cart:{i}", "x" * 1000) for i in range(8)])
    finding = f"{passed} jobs passed, and {len(refused)} pushes were refused {refused[:1]}, as were {carts} of 8 carts. With {client('LLEN', 'thumbnails')} jobs queued a machine holds {held()} MB"
    for _ in range(int(os.environ.get("WATCH", 0))):
        time.sleep(15)
        say(round(time.monotonic() - began), "s:", held(), "MB")
    expect(not refused and not carts, finding)
    return finding


check(story)
