#!/usr/bin/env python3
"""Sidekiq 8, with no setting, moves 3,000 scheduled jobs to their queue. The queue's leader and two more of its voters pause for 5.3 s, four times, while the shard of `queues` serves.
A push is a pipeline of SADD queues and LPUSH queue:NAME. Sidekiq gives it 3 s, and then sends it once more on a new connection.

Right: every job is in the queue afterwards.
Control: nothing pauses. It needs what test/clients/run installs.
"""
import itertools
import lib
from lib import *

RUBY = "current"  # of test/clients/ruby
COUNT, JOBS = 3000, 'require "sidekiq"\nclass Charge\n  include Sidekiq::Worker\n  def perform(n); end\nend\n'


def story():
    lib._environment["GOMAXPROCS"] = "2"
    fleet, client = small_cluster(64, nodes=9)
    schedule, queues = set(fleet.voters("schedule")), fleet.voters("queues")

    def spared(name):
        """Three of a queue's voters, its leader first, whose pause leaves the other two keys served."""
        leader, *followers = fleet.voters("queue:" + name)
        for two in itertools.combinations(followers, 2):
            three = {leader, *two}
            if len(three & schedule) < 3 and len(three & set(queues)) < 3 and queues[0] not in three:
                return three
    need(name := next((f"q{i}" for i in range(40) if spared(f"q{i}")), None), "no queue lies apart")
    os.environ["REDIS_URL"], jobs, log = f"redis://127.0.0.1:{client.port}/0", fleet.path("jobs.rb"), fleet.path("sidekiq.log")
    with open(jobs, "w") as source:
        source.write(JOBS)
    system(RUBY, "-r", jobs, "-e", f"{COUNT}.times {{ |n| Charge.set(queue: '{name}').perform_in(1, n) }}")
    need(client("ZCARD", "schedule") == COUNT, "not all jobs were scheduled")
    # It works on another queue, so the jobs stay in theirs.
    server = subprocess.Popen([RUBY, "-e", '$stdout.sync = true; require "sidekiq/cli"; c = Sidekiq::CLI.instance; c.parse; c.run', "--", "-r", jobs, "-q", "other"],
                              stdout=open(log, "a"), stderr=subprocess.STDOUT, cwd=fleet.dir)
    server.ends_by = signal.SIGKILL
    lib._processes.append(server)
    need(within(60, lambda: client("LLEN", "queue:" + name), pause=0.01), "the scheduler does not run")
    for _ in range(0 if CONTROL else 4):
        queues = fleet.voters("queues")
        if not (three := spared(name)):
            continue
        fleet.freeze(*three)
        time.sleep(5.3)
        fleet.wake(*three)
        left = client.insist("ZCARD", "schedule")
        within(30, lambda: client.insist("ZCARD", "schedule") <= max(left - 20, 0), pause=0.01)
    need(within(90, lambda: client("ZCARD", "schedule") == 0), "the scheduler did not finish")
    time.sleep(3)
    lost = sorted(set(range(COUNT)) - {json.loads(job)["args"][0] for job in client.insist("LRANGE", "queue:" + name, 0, -1)})
    why = [line[line.find("UNKNOWN"):][:110] for line in open(log) if "UNKNOWN" in line]
    finding = f"{len(lost)} of {COUNT} scheduled jobs are gone {lost[:10]} {why[:1]}"
    expect(not lost, finding)
    return finding


check(story)
