"""Sidekiq, with no setting, runs five jobs that fail after two seconds. The gateway pauses meanwhile, for 10 s. The nodes run on.

Right: each job is in `retry` afterwards, as on one Valkey that is paused for as long.
CONTROL=1 leaves the pause out. VALKEY=1 pauses one Valkey instead. RUBY names a Ruby with Sidekiq: `current` (8) of test/clients/ruby, or its `ruby` (6).
"""
import lib
from lib import *
from valkeys import Valkey

COUNT, RUBY = 5, os.environ.get("RUBY", "current")
JOBS = """require "sidekiq"
class Charge
  include Sidekiq::Worker
  def perform(n)
    File.write("started", "x", mode: "a")
    sleep 2
    raise "the bank is busy"
  end
end
"""


def story():
    if os.environ.get("VALKEY"):
        client = Valkey()
        stalled = [client.process]
    else:
        fleet, client = small_cluster(4)
        stalled = [fleet.processes["gateway"]]
    folder = tempfile.mkdtemp(dir=lib._root)
    os.environ["REDIS_URL"], jobs, log = f"redis://127.0.0.1:{client.port}/0", folder + "/jobs.rb", folder + "/log"
    with open(jobs, "w") as source:
        source.write(JOBS)
    system(RUBY, "-r", jobs, "-e", f"{COUNT}.times {{ |n| Charge.perform_async(n) }}")
    server = subprocess.Popen([RUBY, "-e", '$stdout.sync = true; require "sidekiq/cli"; c = Sidekiq::CLI.instance; c.parse; c.run', "--", "-r", jobs],
                              stdout=open(log, "a"), stderr=subprocess.STDOUT, cwd=folder)
    server.ends_by = signal.SIGKILL
    lib._processes.append(server)
    need(within(40, lambda: os.path.exists(folder + "/started") and os.path.getsize(folder + "/started") == COUNT, pause=0.02), "the jobs do not start")
    time.sleep(1.7)
    for which in () if CONTROL else (signal.SIGSTOP, signal.SIGCONT):
        for process in stalled:
            process.send_signal(which)
        time.sleep(float(os.environ.get("STALL", 10)) if which == signal.SIGSTOP else 0)
    time.sleep(6)
    need(server.poll() is None, "Sidekiq exited")
    kept = client.insist("ZRANGE", "retry", 0, -1) + client.insist("LRANGE", "queue:default", 0, -1) + client.insist("ZRANGE", "dead", 0, -1)
    lost = set(range(COUNT)) - {json.loads(job)["args"][0] for job in kept}
    why = sorted({line.partition("RedisClient::")[2].strip()[:120] or line.partition("Redis::")[2].strip()[:120] for line in open(log)} - {""})
    finding = f"{len(lost)} of {COUNT} failed jobs are gone, and will never be retried {why[:3]}"
    expect(not lost, finding)
    return finding


check(story)
