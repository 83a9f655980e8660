"""Celery's results are stored. Three of ten machines are killed, so some shards are down. A program then asks with get(timeout=3) for results
whose own shards are healthy, and whose plain GET was just answered. Another client repeats those GETs meanwhile.

Right: each get() has its result, and each GET its value, since those shards serve.
CONTROL=1 kills only two machines. It needs Celery.
"""
import lib
from lib import *

APP = """
import celery, os, sys, threading
app = celery.Celery(broker=sys.argv[1], backend=sys.argv[1])
if sys.argv[2] == "store":
    for n in range(40):
        app.backend.mark_as_done(f"order-{n}", "cooked")
else:
    def ask(task):
        os.write(1, b"asking\\n")
        os.write(1, celery.Celery(broker=sys.argv[1], backend=sys.argv[1], set_as_current=False).AsyncResult(task).get(timeout=3).encode() + b"\\n")
    for task in sys.argv[2:]:
        threading.Thread(target=ask, args=(task,)).start()
"""


def story():
    fleet = Fleet()
    fleet.spot(range(1, 11))
    fleet.found(12)
    client = fleet.gateway()
    need(client.insist("GET", "nothing") is None, "the cluster does not serve")
    url = f"redis://127.0.0.1:{client.port}/0"
    system(sys.executable, "-c", APP, url, "store")
    voters = {f"order-{n}": fleet.voters(f"celery-task-meta-order-{n}") for n in range(40)}
    dead = voters["order-0"][:3]
    tasks = [task for task in voters if len(set(voters[task]) & set(dead)) < 3]
    need(len(tasks) >= 5, "too few shards would stay")
    fleet.kill(*dead[:2 if CONTROL else 3])
    time.sleep(4)
    need(all(b"cooked" in client.insist("GET", "celery-task-meta-" + task) for task in tasks), "a plain GET does not find the results")
    p = subprocess.Popen([sys.executable, "-c", APP, url, *tasks], stdout=open(fleet.path("app"), "w"), stderr=subprocess.STDOUT)
    p.ends_by = signal.SIGKILL
    lib._processes.append(p)
    said = lambda word: open(fleet.path("app")).read().count(word + "\n")
    need(within(30, lambda: said("asking") == len(tasks)), "the program does not run")
    within(20, lambda: said("cooked") == len(tasks))
    replies = []
    readers = [threading.Thread(target=lambda task=task: replies.append(Client(client.port, timeout=6, patient=True)("GET", "celery-task-meta-" + task))) for task in tasks]
    for step in threading.Thread.start, threading.Thread.join:
        for reader in readers:
            step(reader)
    stuck, unanswered = len(tasks) - said("cooked"), sum(isinstance(reply, Err) for reply in replies)
    finding = f"of {len(tasks)} results on healthy shards, {stuck} calls of get(timeout=3) have none after 20 s ({said('TimeoutError: The operation timed out.')} timed out), and {unanswered} GETs of another client no reply in 6 s"
    expect(not stuck and not unanswered, finding)
    return finding


check(story)
