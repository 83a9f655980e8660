"""A Celery worker at its defaults works through a backlog. Its shards stall. The gateway gets SIGTERM, and another takes its address.

Right: the worker reconnects, and goes on. Wrong: the stopping gateway answers its waiting command with an error, and it exits for good.
CONTROL=1 kills the gateway in place of SIGTERM. FAULT=parked parks the shards in place of the stall. It needs Celery."""
import os
import time

from celery import Celery

NAME, BACKLOG = "celery_quits_at_a_stopping_gateway", 3000
app = Celery(NAME, broker=os.environ.get("REDIS_URL"))


@app.task(name="cook")
def cook(n):
    time.sleep(0.05)
    with open("done", "a") as done:
        print(n, file=done)


def story(parked=os.environ.get("FAULT") == "parked"):
    import lib, signal, subprocess, sys
    here = os.path.dirname(os.path.abspath(__file__))
    lib._environment["GOMAXPROCS"] = "2"
    os.chdir(lib._root)
    fleet, client = lib.small_cluster(4, nodes=5)
    os.environ.update(PYTHONPATH=os.pathsep.join([here, os.path.dirname(here)]), REDIS_URL=f"redis://127.0.0.1:{client.port}/0")
    with Celery(broker=os.environ["REDIS_URL"]) as sender:
        for n in range(BACKLOG):
            sender.send_task("cook", [n])
    worker = subprocess.Popen([sys.executable, "-m", "celery", "-A", NAME, "worker", "--concurrency=1"], stdout=open("worker.log", "w"), stderr=subprocess.STDOUT)
    worker.ends_by = signal.SIGTERM  # or its child would stay
    lib._processes.append(worker)
    lib.need(lib.within(60, lambda: os.path.exists("done")), "the worker does not run")
    if parked:
        fleet.send(signal.SIGTERM, "n3", "n4", "n5")
        lib.need(lib.within(60, lambda: all(isinstance(client("SET", k, "x"), lib.Err) for k in range(30))), "not all shards parked")
    else:
        fleet.freeze("n3", "n4", "n5")
    time.sleep(2)
    fleet.send(signal.SIGKILL if lib.CONTROL else signal.SIGTERM, "gateway")
    fleet.processes["gateway"].wait()
    fleet.start("gateway", "gateway", "--listen", f"127.0.0.1:{client.port}", "--seed", fleet.addresses(["n1", "n2"]))
    time.sleep(2)
    before = os.path.getsize("done")
    fleet.spot(range(6, 9)) if parked else fleet.wake("n3", "n4", "n5")
    lib.need(client.insist("SET", "served", "again", seconds=60) == "OK", "the cluster takes no writes")
    lib.within(60, lambda: worker.poll() is not None or os.path.getsize("done") > before + 100)
    lib.expect(worker.poll() is None, f"the worker exited with {worker.poll()}: {[line for line in open('worker.log') if 'Unrecoverable' in line]}")
    lib.expect(os.path.getsize("done") > before + 100, "the worker runs no more tasks")
    return "the worker went on"


if __name__ == "__main__":
    import lib
    lib.check(story)
