"""Twelve workers pop jobs from the list `celery`, each with a timeout of 10 s. The gateway pauses for 4 s, three times. Nothing else fails.

Right: the pause is far shorter than the timeout, so nobody times out, and every job is with a worker or in the list, as on one paused Valkey.
CONTROL=1 pauses for 2 s. VALKEY=1 pauses one Valkey instead. POP names the command."""
from lib import *
from valkeys import Valkey

JOBS, POP = 60000, os.environ.get("POP", "RPOP celery").split()


def story():
    if os.environ.get("VALKEY"):
        client = Valkey()
        paused = client.process
    else:
        fleet, client = small_cluster(4)
        paused = fleet.processes["gateway"]
    for first in range(0, JOBS, 1000):
        need(client("LPUSH", POP[1], *range(first, first + 1000)) == first + 1000, "a push failed")
    got, errors, waits, done = [], [], [0], threading.Event()

    def work():
        worker = Client(client.port, timeout=10, patient=True)
        while not done.wait(0.005):
            began = time.monotonic()
            reply = worker(*POP)
            waits.append(time.monotonic() - began)
            if isinstance(reply, Err):
                errors.append(reply)
            elif reply:
                got.append(int(reply[1] if isinstance(reply, list) else reply))
    workers = [threading.Thread(target=work, daemon=True) for _ in range(12)]
    for worker in workers:
        worker.start()
    for _ in range(3):
        time.sleep(1)
        paused.send_signal(signal.SIGSTOP)
        time.sleep(2 if CONTROL else 4)
        paused.send_signal(signal.SIGCONT)
        time.sleep(7)
    done.set()
    for worker in workers:
        worker.join()
    time.sleep(3)
    left = [int(job) for job in client.insist("LRANGE", POP[1], 0, -1)]
    lost = set(range(JOBS)) - set(got) - set(left)
    finding = f"{len(lost)} jobs are gone. {len(got)} were taken, the longest pop took {max(waits):.1f} s, and {len(errors)} failed {sorted(set(errors))[:3]}"
    expect(not lost, finding)
    return finding


check(story)
