"""Sidekiq 8 at its defaults has 20 confirmed jobs in hand, which fail in a stall of 15 s, so it gives up their `ZADD retry`. Near the stall's end an
operator kills ANOTHER, old job of the retries with Sidekiq's API, through a second gateway. Both gateways run on.

Right: all 20 are in `retry`.
CONTROL=1 leaves the operator out. VALKEY=1 pauses one Valkey instead. RUBY names a Ruby with Sidekiq 8: `current` of test/clients/ruby.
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
    sleep 0.05 until n < 0 || File.exist?("fail")
    raise "the bank is busy"
  end
end
"""
OPERATOR = """require "sidekiq/api"
old = Sidekiq::RetrySet.new.first
File.write("found", "")
sleep 0.05 until File.exist?("kill")
old.kill
"""


def story():
    if os.environ.get("VALKEY"):
        client = Valkey()
        stalled, second = [client.process], client.port
    else:
        fleet, client = small_cluster(4)
        stalled = [fleet.processes[name] for name in fleet.voters("retry")[:4]]
        second = free_port()
        fleet.start("second", "gateway", "--listen", f"127.0.0.1:{second}", "--seed", fleet.addresses(fleet.awake()))
        need(Client(second).insist("SET", "up", 1) == "OK", "the second gateway does not serve")
    folder = tempfile.mkdtemp(dir=lib._root)
    os.environ["REDIS_URL"], jobs = f"redis://127.0.0.1:{client.port}/0", folder + "/jobs.rb"
    with open(jobs, "w") as source:
        source.write(JOBS)
    server = subprocess.Popen([RUBY, "-e", 'require "sidekiq/cli"; c = Sidekiq::CLI.instance; c.parse; c.run', "--", "-r", jobs, "-c", str(COUNT)],
                              stdout=open(folder + "/log", "a"), stderr=subprocess.STDOUT, cwd=folder)
    server.ends_by = signal.SIGKILL
    lib._processes.append(server)
    need(within(30, lambda: client("SCARD", "processes") == 1), "Sidekiq does not start")
    system(RUBY, "-r", jobs, "-e", "Charge.perform_async(-1)")
    need(within(20, lambda: client("ZCARD", "retry") == 1), "the old job is not in retry")
    system(RUBY, "-r", jobs, "-e", f"Charge.perform_bulk({COUNT}.times.map {{ |n| [n] }})")
    need(within(20, lambda: os.path.getsize(folder + "/started") > COUNT), "the jobs do not start")
    operator = subprocess.Popen([RUBY, "-e", OPERATOR], cwd=folder, env={**os.environ, "REDIS_URL": f"redis://127.0.0.1:{second}/0"})
    operator.ends_by = signal.SIGKILL
    lib._processes.append(operator)
    need(within(20, lambda: os.path.exists(folder + "/found")), "the operator finds no job")
    for process in stalled:
        process.send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    open(folder + "/fail", "w").close()
    time.sleep(14)
    if not CONTROL:
        open(folder + "/kill", "w").close()
    time.sleep(1)
    for process in stalled:
        process.send_signal(signal.SIGCONT)
    time.sleep(8)
    reader = Client(client.port, timeout=70, patient=True)  # which waits for every write that is still being tried
    kept = [reader("ZRANGE", "retry", 0, -1), reader("ZRANGE", "dead", 0, -1), reader("LRANGE", "queue:default", 0, -1)]
    need(not any(isinstance(some, Err) for some in kept), "the jobs cannot be read")
    lost = set(range(COUNT)) - {json.loads(job)["args"][0] for job in sum(kept, [])}
    finding = f"{len(lost)} of {COUNT} jobs are gone, and will never be retried. `retry` has {len(kept[0])}, and `dead` {len(kept[1])}"
    expect(not lost, finding)
    return finding


check(story)
