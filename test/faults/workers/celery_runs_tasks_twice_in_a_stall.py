"""Celery at its defaults works on a queue named `emails`. Every other task retries itself once, and then a chain's second step follows. Three followers of the queue's shard pause for 10 s, once.

Right: every chain that was confirmed as queued reaches its second step exactly once, as on one Valkey.
CONTROL=1 names the queue `celery`. VALKEY=1 pauses one Valkey instead. It needs Celery and redis-py.
"""
import os
import time

from celery import Celery

app = Celery("celery_runs_tasks_twice_in_a_stall", broker=os.environ.get("SHOP_URL"))
app.conf.task_default_queue = os.environ.get("SHOP_QUEUE", "celery")


@app.task(name="charge", bind=True)
def charge(self, n):
    time.sleep(0.1)
    if n % 2 and not self.request.retries:
        raise self.retry(countdown=0)
    return n


@app.task(name="mail")
def mail(n):
    with open(os.environ["SHOP_LOG"], "a") as log:
        print(n, file=log)


def story():
    import lib, signal, subprocess, sys, tempfile
    from valkeys import Valkey
    if os.environ.get("VALKEY"):
        client = Valkey()
        stalled = [client.process]
    else:
        fleet, client = lib.small_cluster(4)
        stalled = [fleet.processes[name] for name in fleet.voters("celery" if lib.CONTROL else "emails")[2:]]
    folder = tempfile.mkdtemp(dir=lib._root)
    queue, count, log = "celery" if lib.CONTROL else "emails", 200, folder + "/ran"
    app.conf.broker_url = url = f"redis://127.0.0.1:{client.port}/0"
    app.conf.task_default_queue = queue
    open(log, "w").close()
    for n in range(count):
        (charge.s(n) | mail.s()).apply_async()
    worker = subprocess.Popen([sys.executable, "-m", "celery", "-A", "celery_runs_tasks_twice_in_a_stall", "worker", "--concurrency=4"],
                              env={**os.environ, "SHOP_URL": url, "SHOP_LOG": log, "SHOP_QUEUE": queue, "C_FORCE_ROOT": "1"},
                              cwd=os.path.dirname(os.path.abspath(__file__)), stdout=open(folder + "/log", "w"), stderr=subprocess.STDOUT)
    worker.ends_by = signal.SIGTERM
    lib._processes.append(worker)
    lib.need(lib.within(60, lambda: client("HLEN", "unacked"), pause=0.05), "the worker does not run")
    time.sleep(1.5)
    for which in signal.SIGSTOP, signal.SIGCONT:
        for p in stalled:
            p.send_signal(which)
        time.sleep(float(os.environ.get("STALL", 10)) if which == signal.SIGSTOP else 2)
    lib.expect(worker.poll() is None, "the worker exited")
    lib.need(lib.within(60, lambda: client("LLEN", queue) == 0 and client("HLEN", "unacked") == 0), "the backlog was not finished")
    time.sleep(3)
    lost = sorted(set(range(count)) - {int(line) for line in open(log)})
    ran = [int(line) for line in open(log)]
    twice = sorted({n for n in ran if ran.count(n) > 1})
    why = [line.strip()[:200] for line in open(folder + "/log") if "NOTAPPLIED" in line or "UNKNOWN" in line]
    finding = f"{len(lost)} of {count} chains never ended, and nothing is queued or unacknowledged {lost}; {len(twice)} ended more than once {twice} {why[:1]}"
    lib.expect(not lost and not twice, finding)
    return finding


if __name__ == "__main__":
    import lib
    lib.check(story)
