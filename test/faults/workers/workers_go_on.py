"""Workers of Celery, RQ, BullMQ and Sidekiq, at their defaults, work through a backlog. The cluster stalls for 10 s.
Once they are idle, their gateway is stopped for good, and another takes its address. Then more jobs come.

Right: every worker runs the later jobs, and none of the backlog is lost. BullMQ may keep one as active, until its check for stalled jobs.
Sidekiq may lose one for each thread, since it gives a pop up after 5 s (version 6 after 7 s), as it does on Valkey. RUBY=ruby takes version 6.
FAULT=parked parks every shard in place of the stall. CONTROL=1 pauses and restarts a Valkey.
It needs what test/clients/run installs, which also runs it."""
import json
import os
import time

from celery import Celery

app = Celery("workers_go_on", broker=os.environ.get("REDIS_URL"))
BACKLOG, LATER, SIDEKIQ_THREADS = range(30), range(30, 35), 10

BULLMQ = """
const { Queue, Worker } = require("bullmq"), connection = { url: process.env.REDIS_URL }, numbers = process.argv[1];
if (numbers) new Queue("orders", { connection }).addBulk(JSON.parse(numbers).map((n) => ({ name: "cook", data: n }))).then(() => process.exit());
else new Worker("orders", async (job) => {
  while (!require("fs").existsSync("go")) await require("timers/promises").setTimeout(20);
  await require("timers/promises").setTimeout(50);
  require("fs").appendFileSync("BullMQ", `${+job.data}\\n`);
}, { connection }).on("active", () => require("fs").appendFileSync("BullMQ", ""));
"""
SIDEKIQ = """require "sidekiq"
class Cook
  include Sidekiq::Worker
  def perform(n)
    File.write("Sidekiq", "", mode: "a")
    sleep 0.02 until File.exist?("go")
    sleep 0.5
    File.write("Sidekiq", "#{n}\\n", mode: "a")
  end
end
"""


def cook(library, n):
    """Each library's first job waits until all have one, so that the stall finds them all busy."""
    with open(library, "a") as done:
        while not os.path.exists("go"):
            time.sleep(0.02)
        time.sleep(0.05)
        print(n, file=done)


app.task(name="cook")(cook)


def story(fault=os.environ.get("FAULT")):
    import lib, redis, rq, signal, subprocess, sys
    here = os.path.dirname(os.path.abspath(__file__))
    ruby = [f"{here}/../../clients/ruby/{os.environ.get('RUBY', 'current')}", "-r", f"{lib._root}/cook.rb"]
    lib._environment["GOMAXPROCS"] = "2"
    os.chdir(lib._root)
    with open("cook.rb", "w") as source:
        source.write(SIDEKIQ)

    def start(name, *words):
        p = subprocess.Popen([*map(str, words)], stdout=open(f"{name}.log", "a"), stderr=subprocess.STDOUT)
        p.ends_by = signal.SIGKILL
        lib._processes.append(p)
        return p

    def serve():
        if lib.CONTROL:
            return start("valkey", "valkey-server", "--bind", "127.0.0.1", "--port", client.port)
        fleet.start("gateway", "gateway", "--listen", f"127.0.0.1:{client.port}", "--seed", fleet.addresses(fleet.awake()))
        return fleet.processes["gateway"]
    if lib.CONTROL:
        client = lib.Client(lib.free_port())
        server = serve()
        client.insist("PING")
    else:
        fleet, client = lib.small_cluster(16, nodes=5)
        server = fleet.processes["gateway"]
    os.environ["REDIS_URL"] = url = f"redis://127.0.0.1:{client.port}/0"
    os.environ.update(PYTHONPATH=os.pathsep.join([here, os.environ["PYTHONPATH"]]), NODE_PATH=f"{here}/../../clients/node/node_modules")

    def enqueue(numbers):
        with Celery(broker=url) as sender, redis.from_url(url) as kv:
            for n in numbers:
                sender.send_task("cook", ["Celery", n]), rq.Queue(connection=kv).enqueue("workers_go_on.cook", "RQ", n)
        lib.system("node", "-e", BULLMQ, json.dumps([*map(str, numbers)]))
        lib.system(*ruby, "-e", f"{list(numbers)}.each {{ |n| Cook.perform_async(n) }}")
    enqueue(BACKLOG)
    workers = {"Celery": start("Celery", sys.executable, "-m", "celery", "-A", "workers_go_on", "worker", "--concurrency=1"),
               "RQ": start("RQ", sys.executable, "-c", "import workers_go_on, rq.cli; rq.cli.main()", "worker", "--verbose", "--url", url + "?socket_timeout=5&protocol=3"),  # as in redis-py 8
               "BullMQ": start("BullMQ", "node", "-e", BULLMQ),
               "Sidekiq": start("Sidekiq", ruby[0], "-rsidekiq/cli", "-e", "Sidekiq::CLI.instance.tap(&:parse).run", "--", *ruby[1:])}
    workers["Celery"].ends_by = signal.SIGTERM  # or its child would stay
    running = lib.within(60, lambda: all(map(os.path.exists, workers)))
    lib.need(running, f"these workers do not run: { {name: open(name + '.log').read()[-600:] for name in workers if not os.path.exists(name)} }")
    open("go", "w").close()
    time.sleep(0.3)

    if fault == "parked" and not lib.CONTROL:
        fleet.send(signal.SIGTERM, "n3", "n4", "n5")
        os.remove("go")
        lib.need(lib.within(60, lambda: all(isinstance(client("SET", k, "x"), lib.Err) for k in range(50))), "not all shards parked")
        open("go", "w").close()
        time.sleep(10)
        fleet.spot(range(6, 9))
    else:
        paused = [server] if lib.CONTROL or fault == "gateway" else [fleet.processes[name] for name in fleet.awake()[:3]]
        for number, pause in (signal.SIGSTOP, 10), (signal.SIGCONT, 0):
            for p in paused:
                p.send_signal(number)
            time.sleep(pause)

    def await_jobs(numbers, excused):
        def missing():
            lacking = {name: set(numbers) - set(map(int, open(name))) for name in workers}
            return {name: jobs for name, jobs in lacking.items() if len(jobs) > excused().get(name, 0)}

        def ended():
            return {name: open(f"{name}.log").read()[-300:] for name, p in workers.items() if p.poll() is not None}
        done = lib.within(70, lambda: ended() or not missing())
        lib.expect(done and not ended(), f"these jobs never ran: {missing()}, and these workers have exited: {ended()}")
    await_jobs(BACKLOG, lambda: {"Sidekiq": SIDEKIQ_THREADS, "BullMQ": client.insist("LLEN", "bull:orders:active")})
    # A worker that loses its connection with a job in hand may drop that, or exit, on Valkey too.
    lib.need(lib.within(60, lambda: client("EXISTS", "unacked", "queue:default", "bull:orders:wait") == 0 and
                        "dequeueing jobs" in open("RQ.log").readlines()[-1]), "the workers do not come to rest")
    server.terminate()
    server.wait()
    serve()
    client.insist("SET", "served", "again")
    enqueue(LATER)
    await_jobs(LATER, dict)
    return "all four workers went on, and ran their jobs"


if __name__ == "__main__":
    import lib
    lib.check(story)
