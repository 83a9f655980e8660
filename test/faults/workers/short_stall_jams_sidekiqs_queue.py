"""200 threads each enqueue one job a second, as Sidekiq 8 does: with a timeout of 3 s, and one resend on a new connection.
Four of six nodes pause once, for 4 s. A worker pops all the while.

Right: an outage looks like a pause, so pushes and pops are served again within seconds of its end.
CONTROL=1 puts `rq:` before the keys, which are then patient but leave no orphans. FORM=later schedules the jobs, as perform_in does.
RUBY names a Ruby with Sidekiq 8, which then does the pushes. THREADS is their number.
"""
import lib
from lib import *

THREADS, LATER, RUBY = int(os.environ.get("THREADS", 200)), os.environ.get("FORM") == "later", os.environ.get("RUBY")
PREFIX, WATCH = "rq:" if CONTROL else "", int(os.environ.get("WATCH", 100))
KEY = PREFIX + ("schedule" if LATER else "queue:default")
PRODUCER = f"""require "sidekiq"
$stdout.sync = true
Sidekiq.configure_client {{ |c| c.redis = {{ size: {THREADS} }}; c.logger.level = Logger::FATAL }}
{THREADS}.times.map {{ Thread.new {{ sleep rand; loop {{
  begin
    Sidekiq::Client.push({{"class" => "Charge", "args" => []}}.merge({'{"at" => Time.now.to_f + 60}' if LATER else '{}'}))
    print "ok\\n"
  rescue => e
    print "#{{e.class}} #{{e.message[0, 60]}}\\n"
  end
  sleep 1 }} }} }}.each(&:join)
"""


def story():
    fleet, client = small_cluster(4)
    pushes, pops = [], []

    def produce():
        producer = Client(client.port, timeout=3, patient=True)
        time.sleep(random.random())
        while True:
            job = uuid.uuid4().hex
            commands = [("ZADD", KEY, 1, job)] if LATER else [("SADD", PREFIX + "queues", "default"), ("LPUSH", KEY, job)]
            for _ in range(2):
                errors = [reply for reply in producer.pipeline(commands) if isinstance(reply, Err)]
                if not any(error.startswith("LOST") for error in errors):
                    break
            pushes.append((time.monotonic(), errors[0] if errors else "ok"))
            time.sleep(1)

    def listen(lines):
        for line in lines:
            pushes.append((time.monotonic(), line.strip()))

    def work():
        worker = Client(client.port, timeout=5, patient=True)
        while True:
            if isinstance(worker("BZPOPMIN" if LATER else "BRPOP", KEY, 2), list):
                pops.append(time.monotonic())
            time.sleep(0.02)
    if RUBY:
        ruby = subprocess.Popen([RUBY, "-e", PRODUCER], stdout=subprocess.PIPE, text=True, env={**os.environ, "REDIS_URL": f"redis://127.0.0.1:{client.port}/0"})
        ruby.ends_by = signal.SIGKILL
        lib._processes.append(ruby)
    for target in [work] + ([lambda: listen(ruby.stdout)] if RUBY else [produce] * THREADS):
        threading.Thread(target=target, daemon=True).start()
    need(within(30, lambda: len(pushes) > 4 * THREADS) and all(reply == "ok" for _, reply in pushes), "the calm is not calm")
    fleet.freeze("n1", "n2", "n3", "n4")
    time.sleep(float(os.environ.get("STALL", 4)))
    fleet.wake("n1", "n2", "n3", "n4")
    woke = time.monotonic()
    for start in range(0, WATCH, 10):
        time.sleep(woke + start + 10 - time.monotonic())
        replies = [reply for at, reply in pushes if at > woke + start]
        say(f"{start:3} s: {replies.count('ok')} pushes served, {len(replies) - replies.count('ok')} failed, {sum(at > woke + start for at in pops)} jobs taken")
        if start >= 10 and set(replies) == {"ok"}:
            break
    late = [(at - woke, reply) for at, reply in pushes if at > woke + 10 and reply != "ok"]
    need(not isinstance(client("SET", "other", 1), Err) and fleet.healthy(), "the cluster has not healed")
    expect(not late, f"{len(late)} pushes failed over 10 s after a stall, the last {late and late[-1][0] or 0:.0f} s after it, of {WATCH} watched: {late and late[-1][1]}")
    return "no push failed later than 10 s after the stall"


check(story)
