#!/usr/bin/env python3
"""A Celery worker at its defaults. A stall of 10 s begins just as it sends a command on a queue of control replies. A proxy only picks that moment.

The worker has reconnected to a new gateway, has greeted the other workers, and deletes that queue. With CASE=ping it answers `celery inspect ping` instead, which holds.
Right (P200): the worker outlasts the stall, and then runs tasks and answers pings.
Control: the gateway has those queues among its --patient-keys. It needs Celery."""
import os
import time

from celery import Celery

NAME = "celery_control_meets_a_stall"
app = Celery(NAME, broker=os.environ.get("REDIS_URL"))


@app.task(name="cook")
def cook(n):
    with open("done", "a") as done:
        print(n, file=done)


def story(case=os.environ.get("CASE", "mingle")):
    import lib, re, signal, socket, subprocess, sys, threading
    os.chdir(lib._root)
    fleet, client = lib.small_cluster(4, nodes=5)
    flags = ["--patient-keys", "@jobs,*.celery.pidbox*,celeryev.*"] * lib.CONTROL
    client, stalled, trigger = fleet.gateway(*flags), ["n3", "n4", "n5"], []
    door = socket.create_server(("127.0.0.1", lib.free_port()))

    def pump(source, sink):
        try:
            while data := source.recv(65536):
                if trigger and re.search(trigger[0], data):
                    trigger.clear()
                    fleet.freeze(*stalled)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def serve():
        while near := door.accept()[0]:
            try:
                far = socket.create_connection(("127.0.0.1", client.port))
            except OSError:
                near.close()
                continue
            for pair in (near, far), (far, near):
                threading.Thread(target=pump, args=pair, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()
    url = f"redis://127.0.0.1:{client.port}/0"
    worker = subprocess.Popen([sys.executable, "-m", "celery", "-A", NAME, "worker", "--concurrency=1", "--loglevel=info"],
                              env={**os.environ, "REDIS_URL": f"redis://127.0.0.1:{door.getsockname()[1]}/0", "PYTHONPATH": os.path.dirname(os.path.abspath(__file__))},
                              stdout=open("worker.log", "w"), stderr=subprocess.STDOUT)
    worker.ends_by = signal.SIGTERM  # or its child would stay
    lib._processes.append(worker)

    def ping():
        return subprocess.run([sys.executable, "-m", "celery", "-b", url, "inspect", "ping", "--timeout=3"], capture_output=True).returncode == 0
    lib.need(lib.within(60, lambda: "ready." in open("worker.log").read()) and ping(), "the worker does not run")
    if case == "ping":
        trigger.append(rb"LPUSH\r\n\S+\r\n\S+reply.celery.pidbox")
        threading.Thread(target=ping, daemon=True).start()
    else:
        trigger.append(rb"DEL\r\n\S+\r\n\S+reply.celery.pidbox")
        fleet.kill("gateway")
        fleet.start("gateway", "gateway", "--listen", f"127.0.0.1:{client.port}", "--seed", fleet.addresses(fleet.awake()), *flags)
    lib.need(lib.within(30, lambda: fleet.frozen, 0.05), "the worker did not send that command")
    time.sleep(10)
    fleet.wake(*stalled)
    lib.need(lib.within(30, fleet.healthy), "the cluster did not heal")
    with Celery(broker=url) as sender:
        sender.send_task("cook", [1])
    ran, answers = lib.within(30, lambda: os.path.exists("done")), ping() or ping()
    lib.say(*[line[:200] for line in open("worker.log") if line.startswith("[")])
    lib.expect(worker.poll() is None, f"the worker exited: {[line[:200] for line in open('worker.log') if 'CRITICAL' in line]}")
    lib.expect(ran, "30 s after the stall, the worker runs no task")
    lib.expect(answers, "the worker answers no ping")
    return "the worker went on"


if __name__ == "__main__":
    import lib
    lib.check(story)
