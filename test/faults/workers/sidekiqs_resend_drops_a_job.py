#!/usr/bin/env python3
"""Sidekiq 8, with no setting, moves 3,000 scheduled jobs to their queue. The queue's leader and two more of its voters pause for 5.3 s, three times.
Sidekiq gives a push 3 s, and then sends it once more on a new connection.

Right: every job is in the queue afterwards.
Control: nothing pauses. It needs what test/clients/run installs.
"""
import lib
from lib import *

RUBY = "current"  # of test/clients/ruby
COUNT, JOBS = 3000, 'require "sidekiq"\nclass Charge\n  include Sidekiq::Worker\n  def perform(n); end\nend\n'


def story():
    lib._environment["GOMAXPROCS"] = "2"
    fleet, client = small_cluster(64, nodes=9)
    schedule = set(fleet.voters("schedule"))
    os.environ["REDIS_URL"], jobs, log = f"redis://127.0.0.1:{client.port}/0", fleet.path("jobs.rb"), fleet.path("sidekiq.log")
    with open(jobs, "w") as source:
        source.write(JOBS)
    system(RUBY, "-r", jobs, "-e", f"{COUNT}.times {{ |n| Charge.perform_in(1, n) }}")
    need(client("ZCARD", "schedule") == COUNT, "not all jobs were scheduled")
    # It works on another queue, so the jobs stay in theirs.
    server = subprocess.Popen([RUBY, "-e", '$stdout.sync = true; require "sidekiq/cli"; c = Sidekiq::CLI.instance; c.parse; c.run', "--", "-r", jobs, "-q", "other"],
                              stdout=open(log, "a"), stderr=subprocess.STDOUT, cwd=fleet.dir)
    server.ends_by = signal.SIGKILL
    lib._processes.append(server)
    need(within(60, lambda: client("LLEN", "queue:default"), pause=0.01), "the scheduler does not run")
    for _ in range(0 if CONTROL else 3):
        leader, *followers = fleet.voters("queue:default")
        three = [leader, *sorted(followers, key=lambda name: name in schedule)[:2]]
        fleet.freeze(*three)
        time.sleep(5.3)
        fleet.wake(*three)
        left = client.insist("ZCARD", "schedule")
        within(30, lambda: client.insist("ZCARD", "schedule") <= max(left - 20, 0), pause=0.01)
    need(within(90, lambda: client("ZCARD", "schedule") == 0), "the scheduler did not finish")
    time.sleep(3)
    lost = sorted(set(range(COUNT)) - {json.loads(job)["args"][0] for job in client.insist("LRANGE", "queue:default", 0, -1)})
    finding = f"{len(lost)} of {COUNT} scheduled jobs are gone {lost[:10]}"
    expect(not lost, finding)
    return finding


check(story)
