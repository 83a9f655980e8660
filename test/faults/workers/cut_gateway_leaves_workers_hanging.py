#!/usr/bin/env python3
"""Four Celery workers at their defaults wait for tasks. So they have no socket timeout, as the manual advises.
The gateway's machine loses its network for 10 s. No process ends or pauses.

Right (P195, P200): an outage looks like a pause. So afterwards every worker has its reply, or learns that its connection has ended, and takes tasks again.
Control: the cut lasts 2 s. With CASE=valkey the server is a Valkey. It needs Celery, `ss`, and user namespaces."""
import os
import time

from celery import Celery

NAME, PASSWORD = "cut_gateway_leaves_workers_hanging", "a-password-of-this-check"
URL = f"redis://:{PASSWORD}@10.9.0.2:6379/0"
app = Celery(NAME, broker=URL)


@app.task(name="cook")
def cook():
    with open(os.environ["DONE"], "a") as done:
        print(file=done)


def story():
    import lib, redis, signal, subprocess, sys
    from lib import need, system, within
    os.chdir(lib._root)
    lib.mount("-t", "tmpfs", "none", "/run")
    system("sh", "-ec", """ip netns add g; ip link add name near address 02:00:00:00:00:01 type veth peer name far address 02:00:00:00:00:02 netns g
        ip addr add 10.9.0.1/24 dev near; ip link set near up; ip -n g addr add 10.9.0.2/24 dev far; ip -n g link set far up""")

    def link(up):
        """Frames for a wrong address are dropped in silence."""
        system("sh", "-ec", f"ip neigh replace 10.9.0.2 lladdr 02:00:00:00:0{1 - up}:02 dev near; ip -n g neigh replace 10.9.0.1 lladdr 02:00:00:00:0{1 - up}:01 dev far")

    def start(*words, ends_by=signal.SIGKILL, **variables):
        p = subprocess.Popen(words, env={**fleet.environment, **variables}, stdout=open("log", "a"), stderr=subprocess.STDOUT)
        p.ends_by = ends_by
        lib._processes.append(p)
        return p
    fleet = lib.Fleet()
    if os.environ.get("CASE") == "valkey":
        start("nsenter", "--net=/run/netns/g", "valkey-server", "--bind", "10.9.0.2", "--requirepass", PASSWORD, "--appendonly", "yes", "--appendfsync", "always")
    else:
        fleet.spotkv("secret", fleet.path("secret"))
        fleet.environment["SPOTKV_SECRET_FILE"] = fleet.path("secret")
        for i in range(5):
            fleet.node(f"n{i}", f"p{i}", f"z{i % 3}", at=f"10.9.0.1:{7000 + i}")
        fleet.found(4)
        start("nsenter", "--net=/run/netns/g", lib._binary, "gateway", "--listen", "10.9.0.2:6379", "--seed", fleet.addresses(fleet.awake()), SPOTKV_PASSWORD=PASSWORD)
    time.sleep(2)
    kv = redis.from_url(URL)
    cook.delay()
    task = kv.lindex("celery", 0)
    workers = [start(sys.executable, "-m", "celery", "-A", NAME, "worker", "--concurrency=1", f"--hostname=w{i}", ends_by=signal.SIGQUIT, DONE=f"done{i}",
                     PYTHONPATH=os.path.dirname(os.path.abspath(__file__))) for i in range(4)]

    def idle(seconds):
        """Offers tasks until every worker has taken one, and counts those that have not."""
        def left():
            if kv.llen("celery") < 20:
                kv.rpush("celery", *[task] * 20)
            return sum(not os.path.exists(f"done{i}") for i in range(4))
        for i in range(4):
            if os.path.exists(f"done{i}"):
                os.remove(f"done{i}")
        within(seconds, lambda: not left(), 0.2)
        return left()
    need(not idle(60), "the workers do not run")
    time.sleep(6)
    link(False)
    time.sleep(2 if lib.CONTROL else 10)
    link(True)
    hung = idle(90)
    need(all(worker.poll() is None for worker in workers), "a worker has exited")

    def ports(column, *where):
        return {line.split()[column] for line in subprocess.check_output([*where, "ss", "-Htn", "state", "established", "( sport = 6379 or dport = 6379 )"], text=True).splitlines()}
    dropped = len(ports(2) - ports(3, "nsenter", "--net=/run/netns/g"))
    lib.expect(not hung, f"90 s after the cut, {hung} of 4 workers take no task, and {kv.llen('celery')} wait. They hold {dropped} connections that the gateway has ended unseen")
    return "every worker went on"


if __name__ == "__main__":
    import lib
    lib.check(story, private=True)
