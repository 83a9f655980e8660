"""A backlog of Sidekiq's jobs has filled the fleet. There is no fault. A producer enqueues as Sidekiq 8 does, and times out after 3 s.
A worker then asks for jobs as Sidekiq does, by BRPOP with 2 s and a read timeout of 5 s. An `impatient` monitor reads LLEN.

Right: a full fleet still reads and deletes, so the worker drains the queue.
CONTROL=1 leaves the producer out.
"""
from lib import *


def story():
    fleet = Fleet("--capacity-mb", 16)
    fleet.spot(range(1, 6))
    fleet.found(1)
    client = fleet.gateway()
    need(client.insist("SADD", "queues", "default") == 1, "SADD failed")
    for _ in range(3000):
        if isinstance(reply := client("RPUSH", "queue:default", *[os.urandom(1000) for _ in range(20)]), Err) and "full" in reply:
            break
    else:
        need(False, "the machines did not get full")
    time.sleep(2)
    got, pushes = [], []

    def produce():
        producer = Client(client.port, timeout=3, patient=True)
        while True:
            pushes.append(producer.pipeline([("SADD", "queues", "default"), ("LPUSH", "queue:default", os.urandom(1000))])[-1])
            time.sleep(10)

    def work():
        worker = Client(client.port, timeout=5, patient=True)
        while True:
            got.append(worker("BRPOP", "queue:default", 2))
            time.sleep(0.2)
    if not CONTROL:
        threading.Thread(target=produce, daemon=True).start()
    time.sleep(4)
    threading.Thread(target=work, daemon=True).start()
    monitor = Load(client.port, [("LLEN", "queue:default")], pause=1).__enter__()
    time.sleep(int(os.environ.get("SECONDS_", 90)))
    jobs = [reply for reply in got if isinstance(reply, list)]
    finding = f"the worker took {len(jobs)} jobs and timed out {len(got) - len(jobs)} times. {len(monitor.errors())} of {len(monitor.calls)} reads failed, and the longest took {monitor.longest():.1f} s. Pushes: {pushes[:2]}"
    expect(len(jobs) > 100 and monitor.longest() < 5, finding)
    return finding


check(story)
