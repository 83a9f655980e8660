"""A wave with full notice leaves two pools, so the shards park. One producer enqueues one job as Sidekiq does, times out after 3 s, and gives up.
Connections named `impatient` then read the queue's length, and run SCAN and DBSIZE.

Right: a parked shard serves reads, and an impatient read gets a reply or an error within 4 s.
CONTROL=1 pushes to `rq:queue:default`, which is patient too but leaves no orphan. RUBY names a Ruby with Sidekiq 8, which then does the push.
"""
from lib import *

QUEUE = "rq:queue:default" if CONTROL else "queue:default"


def story():
    fleet, client = small_cluster(2, nodes=5)
    need(client.insist("LPUSH", QUEUE, "job") == 1, "the first push failed")
    fleet.send(signal.SIGTERM, "n3", "n4", "n5")
    need(within(60, lambda: fleet.status().get("shards", {}).get("parked") == 2), "the shards did not park")
    need(client.insist("LLEN", QUEUE) == 1 and client.insist("DBSIZE") == 1, "the parked shards serve no read")
    if os.environ.get("RUBY"):
        push = 'Sidekiq::Client.push("class" => "Charge", "args" => [])'
        done = subprocess.run([os.environ["RUBY"], "-r", "sidekiq", "-e", push], env={**os.environ, "REDIS_URL": f"redis://127.0.0.1:{client.port}/0"}, capture_output=True, text=True)
        need(done.returncode and "Redis" in done.stderr, f"Sidekiq's push did not fail: {done.stderr[:300]}")
    else:
        producer = Client(client.port, timeout=3, patient=True)
        need(isinstance(producer("LPUSH", QUEUE, "job"), Err), "the push was taken")
    time.sleep(0.5)
    results = {}

    def read(*words):
        began = time.monotonic()
        reply = Client(client.port, timeout=90)(*words)
        results[words[0]] = (round(time.monotonic() - began, 1), reply)
    readers = [threading.Thread(target=read, args=words) for words in (("LLEN", QUEUE), ("SCAN", 0, "COUNT", 1000), ("DBSIZE",))]
    for step in threading.Thread.start, threading.Thread.join:
        for reader in readers:
            step(reader)
    finding = f"seconds and replies of the impatient reads: {results}"
    expect(all(took < 5 and not isinstance(reply, Err) for took, reply in results.values()), finding)
    return finding


check(story)
