"""Sidekiq 8, with 300 threads in all, works through 3,000 confirmed jobs. Each fails after a second, as when a bank is down, and is to be retried in an hour.
Four of six nodes pause once, for 4 s. The gateway runs on.

Right: each job is in `retry` or still queued afterwards, as on one Valkey that is paused for as long.
CONTROL=1 leaves the pause out. VALKEY=1 pauses one Valkey instead. RUBY names a Ruby with Sidekiq 8: `current` of test/clients/ruby.
"""
import lib
from lib import *
from valkeys import Valkey

COUNT, RUBY, PROCESSES, THREADS = int(os.environ.get("JOBS", 3000)), os.environ.get("RUBY", "current"), 3, int(os.environ.get("THREADS", 300))
JOBS = """require "sidekiq"
class Charge
  include Sidekiq::Job
  sidekiq_retry_in { 3600 }
  def perform(n)
    File.write("started", "x", mode: "a")
    sleep 1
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
        stalled = [fleet.processes[name] for name in ("n1", "n2", "n3", "n4")]
    folder = tempfile.mkdtemp(dir=lib._root)
    os.environ["REDIS_URL"], jobs, log = f"redis://127.0.0.1:{client.port}/0", folder + "/jobs.rb", folder + "/log"
    with open(jobs, "w") as source:
        source.write(JOBS)

    def started():
        return os.path.getsize(folder + "/started") if os.path.exists(folder + "/started") else 0
    servers = []
    for _ in range(PROCESSES):
        server = subprocess.Popen([RUBY, "-e", 'require "sidekiq/cli"; c = Sidekiq::CLI.instance; c.parse; c.run', "--", "-r", jobs, "-c", str(THREADS // PROCESSES)],
                                  stdout=open(log, "a"), stderr=subprocess.STDOUT, cwd=folder)
        server.ends_by = signal.SIGKILL
        lib._processes.append(server)
        servers.append(server)
    need(within(30, lambda: client("SCARD", "processes") == PROCESSES), "Sidekiq does not start")
    system(RUBY, "-r", jobs, "-e", f"Charge.perform_bulk({COUNT}.times.map {{ |n| [n] }})")
    need(within(20, lambda: started() >= THREADS, pause=0.02), "the jobs do not start")
    for which in () if CONTROL else (signal.SIGSTOP, signal.SIGCONT):
        for process in stalled:
            process.send_signal(which)
        time.sleep(4 if which == signal.SIGSTOP else 0)
    woke = time.monotonic()
    within(90, lambda: client("LLEN", "queue:default") == 0, pause=1)
    ended = time.monotonic() - woke
    for server in servers:
        server.send_signal(signal.SIGTSTP)  # Sidekiq's "quiet": it finishes its jobs, and takes no more
    time.sleep(20)
    need(all(server.poll() is None for server in servers), "Sidekiq exited")
    reader = Client(client.port, timeout=90, patient=True)  # which waits for every write that is still being tried
    kept = [reader("ZRANGE", "retry", 0, -1), reader("ZRANGE", "dead", 0, -1), reader("LRANGE", "queue:default", 0, -1)]
    need(not any(isinstance(some, Err) for some in kept), "the jobs cannot be read")
    time.sleep(3)
    lost = set(range(COUNT)) - {json.loads(job)["args"][0] for job in sum(kept, reader("ZRANGE", "retry", 0, -1))}
    finding = f"{len(lost)} of {COUNT} jobs are gone, and will never be retried. {started()} ran, and {len(kept[2])} were still queued {ended:.0f} s after the stall"
    expect(not lost, finding)
    return finding


check(story)
