"""A backlog of jobs has filled the fleet. One worker drains it by BRPOP with a timeout of 1 s, at ten jobs a second.
The queue's leader is then killed. Four of five voters are left, and the shard serves again in about a second.
40 s later a second worker is started.

Right: the first worker goes on, since a full fleet still deletes, and so does the second.
CONTROL=1 gives the fleet room, and kills the leader all the same. CONTROL=calm fills it, and kills nothing. POP=RPOP pops without blocking.
"""
from lib import *

CALM, POP = os.environ.get("CONTROL") == "calm", os.environ.get("POP", "BRPOP")
ROOMY = CONTROL and not CALM


def start_worker(port):
    replies = []

    def work():
        worker = Client(port, timeout=200, patient=True)
        while True:
            reply = worker(POP, "jobs", 1)
            replies.append((time.monotonic(), reply))
            time.sleep(0.1)
    threading.Thread(target=work, daemon=True).start()
    return lambda since: sum(at > since and isinstance(reply, list) for at, reply in replies)


def story():
    fleet = Fleet("--capacity-mb", 2000 if ROOMY else 16)
    fleet.spot(range(1, 6))
    fleet.found(1)
    client = fleet.gateway()
    for _ in range(700 if ROOMY else 3000):
        if isinstance(reply := client("RPUSH", "jobs", *[os.urandom(1000) for _ in range(20)]), Err) and "full" in reply:
            break
    else:
        need(ROOMY, "the machines did not get full")
    time.sleep(2)
    first, leader = start_worker(client.port), fleet.voters("jobs")[0]
    time.sleep(2)
    need(first(0) > 5, "the worker takes nothing")
    if not CALM:
        fleet.kill(leader)
    since = time.monotonic() + 5
    time.sleep(40)
    taken, second = first(since), start_worker(client.port)
    time.sleep(10)
    pop = client("RPOP", "jobs")
    finding = (f"from 5 to 40 s after the crash the worker took {taken} jobs. A second then took {second(0)} in 10 s. "
               f"{client('LLEN', 'jobs')} are queued, and an impatient RPOP gets {pop if isinstance(pop, Err) else 'a job'}")
    expect(taken > 150 and second(0) > 40, finding)
    return finding


check(story)
