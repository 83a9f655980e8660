"""Sidekiq 8 at its defaults has 20 jobs in hand, which fail once in a stall of 4 s. There is one gateway, and it runs on. Sidekiq sends its `ZADD retry`
again after 3 s. If that gets an error, its outer handler adds the job once more, with that error in it. With STALL=15 the error is a second timeout.

Right: each job is in `retry` once, as on one Valkey that is paused for as long.
CONTROL=1 stalls for 2 s. VALKEY=1 pauses one Valkey instead. RUBY names a Ruby with Sidekiq 8: `current` of test/clients/ruby.
"""
import lib
from lib import *
from valkeys import Valkey

COUNT, RUBY = 20, os.environ.get("RUBY", "current")
JOBS = """require "sidekiq"
class Charge
  include Sidekiq::Job
  sidekiq_retry_in { 3600 }
  def perform(n)
    File.write("started", "x", mode: "a")
    sleep 0.05 until File.exist?("fail")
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
        stalled = [fleet.processes[name] for name in fleet.voters("retry")[:4]]
    folder = tempfile.mkdtemp(dir=lib._root)
    os.environ["REDIS_URL"], jobs = f"redis://127.0.0.1:{client.port}/0", folder + "/jobs.rb"
    with open(jobs, "w") as source:
        source.write(JOBS)
    server = subprocess.Popen([RUBY, "-e", 'require "sidekiq/cli"; c = Sidekiq::CLI.instance; c.parse; c.run', "--", "-r", jobs, "-c", str(COUNT)],
                              stdout=open(folder + "/log", "a"), stderr=subprocess.STDOUT, cwd=folder)
    server.ends_by = signal.SIGKILL
    lib._processes.append(server)
    need(within(30, lambda: client("SCARD", "processes") == 1), "Sidekiq does not start")
    system(RUBY, "-r", jobs, "-e", f"Charge.perform_bulk({COUNT}.times.map {{ |n| [n] }})")
    need(within(20, lambda: os.path.exists(folder + "/started") and os.path.getsize(folder + "/started") == COUNT), "the jobs do not start")
    for process in stalled:
        process.send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    open(folder + "/fail", "w").close()
    time.sleep(2 if CONTROL else float(os.environ.get("STALL", 4)))
    for process in stalled:
        process.send_signal(signal.SIGCONT)
    time.sleep(8)
    reader = Client(client.port, timeout=70, patient=True)  # which waits for every write that is still being tried
    kept = [reader("ZRANGE", "retry", 0, -1), reader("ZRANGE", "dead", 0, -1), reader("LRANGE", "queue:default", 0, -1)]
    need(not any(isinstance(some, Err) for some in kept), "the jobs cannot be read")
    numbers = [json.loads(job)["args"][0] for job in sum(kept, [])]
    twice, lost = sum(numbers.count(n) > 1 for n in range(COUNT)), COUNT - len(set(numbers))
    finding = f"{twice} of {COUNT} jobs will be retried twice, and {lost} are gone. Their errors: {sorted({json.loads(job)['error_class'] for job in kept[0]})}"
    expect(not twice and not lost, finding)
    return finding


check(story)
