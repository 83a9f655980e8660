"""One shard, which has the queue `queue:ill…`, is down for 25 s. The set `queues`, and a second queue, are on shards that serve.
A producer enqueues to the first once, as Sidekiq does: SADD queues and LPUSH, in a pipeline. It times out after 2 s, and gives up.
Another producer then enqueues to the second queue every 0.2 s, with a timeout of 3 s. An `impatient` monitor reads SCARD queues.

Right (P91, P93): commands on shards that serve succeed, and an impatient read is answered within its hold.
CONTROL=1 leaves the first producer out. FORM=multi puts both commands in a MULTI. With RUBY=current, the first producer is Sidekiq 8 at its defaults, and the shard of `queues` stalls too, but only while that pushes."""
from lib import *


def enqueue(client, queue):
    commands = [("SADD", "queues", queue), ("LPUSH", queue, uuid.uuid4().hex)]
    return client.pipeline(commands if os.environ.get("FORM") != "multi" else [("MULTI",), *commands, ("EXEC",)])[-1]


def story():
    fleet, client = small_cluster(8)
    well, leader = set(fleet.voters("queues")), fleet.voters("queues")[0]
    ill_queue = next(key for key in (f"queue:ill{i}" for i in range(60)) if set(fleet.voters(key)) != well)
    ill, shard = set(fleet.voters(ill_queue)), fleet.locate("queues")["shard"]
    well_queue = next(key for key in (f"queue:well{i}" for i in range(200)) if fleet.locate(key)["shard"] == shard)
    stalled = list(ill - well) + [name for name in ill & well if name != leader][:2]
    fleet.freeze(*stalled)
    time.sleep(2)
    producer, replies = Client(client.port, timeout=3, patient=True), []
    need(not isinstance(enqueue(producer, well_queue), Err), "the second queue does not serve")
    if os.environ.get("RUBY"):
        push = f'Sidekiq::Client.push("class" => "Charge", "args" => [], "queue" => "{ill_queue[6:]}")'
        fleet.freeze(leader)
        done = subprocess.run([os.environ["RUBY"], "-r", "sidekiq", "-e", push], env={**os.environ, "REDIS_URL": f"redis://127.0.0.1:{client.port}/0"}, capture_output=True, text=True)
        need("Timeout" in done.stderr or "UNKNOWN" in done.stderr, f"Sidekiq's push did not time out: {done.stderr[:200]}")
        fleet.wake(leader)
        time.sleep(2)
    elif not CONTROL:
        need(isinstance(enqueue(Client(client.port, timeout=2, patient=True), ill_queue), Err), "the first queue serves")
    end = time.monotonic() + 20
    with Load(client.port, [("SCARD", "queues")], pause=0.2) as monitor:
        while time.monotonic() < end:
            replies.append(enqueue(producer, well_queue))
            time.sleep(0.2)
        fleet.wake(*stalled)
    failed = [reply for reply in replies if isinstance(reply, Err)]
    finding = f"{len(failed)} of {len(replies)} pushes to a queue whose shard serves failed {failed[:1]}, and the longest impatient read took {monitor.longest():.1f} s"
    expect(not failed and monitor.longest() < 5, finding)
    return finding


check(story)
