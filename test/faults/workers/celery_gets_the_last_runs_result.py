"""A Celery task fails, and is sent again under the same task id. It then succeeds. There is no fault.
The caller awaits another task meanwhile, and asks for the second run's result only once that is stored.

Right: it gets the second run's result. CONTROL=1 uses a Valkey. It needs celery and redis-py."""
import lib
from lib import *

APP = """
import os, sys, time, celery, redis
app = celery.Celery("app", broker=os.environ["URL"], backend=os.environ["URL"])

@app.task(name="price")
def price(total, seconds):
    time.sleep(seconds)
    if total == "old":
        raise ValueError(total)
    return total

if __name__ == "__main__":
    store = redis.from_url(os.environ["URL"])
    for order in range(5):
        name = f"order-{order}"
        assert str(price.apply_async(("old", 0), task_id=name).get(30, propagate=False)) == "old"
        again = price.apply_async(("new", 1), task_id=name)
        price.delay("other", 0.2).get(30)
        while b'"new"' not in store.get("celery-task-meta-" + name):
            time.sleep(0.1)
        print(again.get(30, propagate=False))
"""


def story():
    def start(*words, **options):
        p = subprocess.Popen([*map(str, words)], stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT, cwd=lib._root, **options)
        p.ends_by = signal.SIGKILL
        lib._processes.append(p)
    if CONTROL:
        client = Client(free_port())
        start("valkey-server", "--bind", "127.0.0.1", "--port", client.port, "--save", "")
    else:
        fleet = Fleet("--cloud", "none")
        fleet.spot(range(1, 6))
        fleet.found(4)
        client = fleet.gateway()
    need(client.insist("PUBLISH", "x", "x") == 0, "the store does not serve")
    with open(f"{lib._root}/app.py", "w") as file:
        file.write(APP)
    env = {**os.environ, "URL": f"redis://127.0.0.1:{client.port}"}
    start(sys.executable, "-m", "celery", "-A", "app", "worker", "--pool", "threads", "-c", 4, env=env)
    done = subprocess.run([sys.executable, "app.py"], cwd=lib._root, env=env, capture_output=True, text=True, timeout=40)
    need(done.returncode == 0, done.stderr[-500:])
    stale = done.stdout.split().count("old")
    finding = f"{stale} of 5 calls of get() returned the first run's failure, though the second run's success was stored"
    expect(not stale, finding)
    return finding


check(story)
