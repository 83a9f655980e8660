"""Sidekiq, at its defaults, moves 3,000 scheduled jobs to their queue. Three nodes of nine pause for 3.5 s, three times. No connection breaks.

Right: every job runs, or is still in a key. Wrong: some are gone. The scheduler took them, and its push got a retryable error.
CONTROL=1 leaves the pauses out, and CONTROL=valkey pauses a Valkey. It needs a `ruby` with Sidekiq, such as test/clients/ruby/ruby."""
import itertools
import json
import os
import signal
import subprocess
import time

import lib

JOBS = """require "sidekiq"
class Charge
  include Sidekiq::Worker
  def perform(n); end
end
"""


def story():
    lib._environment["GOMAXPROCS"] = "2"
    mode, count, jobs, log = os.environ.get("CONTROL", ""), 3000, f"{lib._root}/jobs.rb", f"{lib._root}/log"

    def start(*words):
        p = subprocess.Popen([*map(str, words)], stdout=open(log, "a"), stderr=subprocess.STDOUT, cwd=lib._root)
        p.ends_by = signal.SIGKILL
        lib._processes.append(p)
        return p
    if mode == "valkey":
        client = lib.Client(lib.free_port())
        paused = [start("valkey-server", "--bind", "127.0.0.1", "--port", client.port, "--save", "")]
        client.insist("PING")
    else:
        fleet, client = lib.small_cluster(64, nodes=9)
        schedule = set(fleet.voters("schedule"))
        three = min(itertools.combinations(fleet.voters("queue:default"), 3), key=lambda names: len(schedule & set(names)))
        paused = [] if mode else [fleet.processes[name] for name in three]
    os.environ["REDIS_URL"] = f"redis://127.0.0.1:{client.port}/0"
    with open(jobs, "w") as source:
        source.write(JOBS)
    lib.system("ruby", "-r", jobs, "-e", f"{count}.times {{ |n| Charge.perform_in(1, n) }}")
    lib.need(client("ZCARD", "schedule") == count, "not all jobs were scheduled")
    # It works on another queue, so the jobs stay in theirs, and no pop can lose one.
    start("ruby", "-e", '$stdout.sync = true; require "sidekiq/cli"; c = Sidekiq::CLI.instance; c.parse; c.run', "--", "-r", jobs, "-q", "other")
    lib.need(lib.within(60, lambda: client("LLEN", "queue:default"), pause=0.01), "the scheduler does not run")
    for _ in range(3):
        for number, pause in (signal.SIGSTOP, 3.5), (signal.SIGCONT, 0.1):
            for p in paused:
                p.send_signal(number)
            time.sleep(pause)
        left = client.insist("ZCARD", "schedule")
        lib.within(30, lambda: client.insist("ZCARD", "schedule") <= max(left - 20, 0), pause=0.01)
    lib.need(lib.within(90, lambda: client("ZCARD", "schedule") == 0), "the scheduler did not finish")
    time.sleep(3)
    lost = sorted(set(range(count)) - {json.loads(job)["args"][0] for job in client.insist("LRANGE", "queue:default", 0, -1)})
    errors = [line.partition("ERROR: ")[2].strip() for line in open(log) if "ERROR: " in line]
    finding = f"{len(lost)} of {count} scheduled jobs are gone {lost[:10]} {errors[:3]}"
    lib.expect(not lost, finding)
    return finding


lib.check(story)
