"""300 idle workers wait with BRPOP on three queues without a common tag, as Sidekiq's and Celery's do. 300 jobs come at once. There is no fault.

Right: the best of four bursts is handed out within 0.3 s. Control: the queues have one tag."""
from lib import *

QUEUES = ["{q}" * CONTROL + name for name in ("high", "mid", "low")]


def story():
    fleet = Fleet("--cloud", "none")
    fleet.environment["GOMAXPROCS"] = "2"
    fleet.spot(range(1, 6))
    fleet.found(8)
    client, got, took = fleet.gateway(), [], []
    save(client, {"x": 1})

    def work():
        own = Client(client.port, timeout=60)
        while True:
            if not isinstance(own("BRPOP", *QUEUES, 0), Err):
                got.append(time.monotonic())
            time.sleep(2)
    for _ in range(300):
        threading.Thread(target=work, daemon=True).start()
    for _ in range(4):
        time.sleep(3)
        got.clear()
        began = time.monotonic()
        client("LPUSH", QUEUES[-1], *range(300))
        need(within(20, lambda: len(got) >= 300, 0.01), "the jobs were not taken")
        took.append(round(got[-1] - began, 2))
    finding = f"300 jobs reached 300 idle workers in {took} s"
    expect(min(took) < 0.3, finding)
    return finding


check(story)
