#!/usr/bin/env python3
"""A job queue in BullMQ's manner: its keys have no tag, and its scripts make up the name of each job's hash and lock.
Six producers and eighteen workers use it through three gateways, while a script audits it. Gateways and nodes are killed in turn.

Right: at every audit each job is in exactly one list. No job is taken twice, each acknowledged step is there at the end, and work goes on.
Control: nothing is killed, and then no call may fail.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

ADD = "local id = redis.call('incr', KEYS[1]) redis.call('hset', 'q:job:' .. id, 'data', ARGV[1]) redis.call('lpush', KEYS[2], id) return id"
TAKE = """local id = redis.call('rpoplpush', KEYS[1], KEYS[2]) if not id then return 0 end redis.call('set', 'q:lock:' .. id, 1)
return {id, redis.call('hget', 'q:job:' .. id, 'data'), redis.call('hincrby', 'q:job:' .. id, 'taken', 1)}"""
FINISH = """if redis.call('del', 'q:lock:' .. ARGV[1]) + redis.call('lrem', 'q:active', -1, ARGV[1]) ~= 2 then return -1 end
return redis.call('zadd', 'q:done', ARGV[1], ARGV[1])"""
AUDIT = """local active = redis.call('lrange', 'q:active', 0, -1)
for _, id in ipairs(active) do if redis.call('exists', 'q:lock:' .. id) == 0 then active.unlocked = id end end
return active.unlocked or (redis.call('get', 'q:id') or 0) - #active - redis.call('llen', 'q:wait') - redis.call('zcard', 'q:done')"""


def story():
    fleet, client = small_cluster(16, memory_mb=512)
    need(within(30, lambda: client("EVAL", AUDIT, 0) == 0), "the cluster takes no undeclared key")
    ports = {f"g{i}": free_port() for i in range(3)}

    def start(name):
        fleet.start(name, "gateway", "--listen", f"127.0.0.1:{ports[name]}", "--seed", fleet.addresses(fleet.awake()))
        need(within(15, lambda: Client(ports[name])("PING") == "PONG", pause=0.05), f"{name} did not start")

    added, taken, finished, audits, errors, stop = {}, [], [], [], [], threading.Event()

    def produce(run):
        if id := run(ADD, 2, "q:id", "q:wait", data := os.urandom(8)):
            added[b"%d" % id] = data

    def work(run):
        if job := run(TAKE, 2, "q:wait", "q:active"):
            taken.append(job)
            if (reply := run(FINISH, 2, "q:active", "q:done", job[0])) is not None:
                finished.append((job[0], reply))

    def audit(run):
        audits.append(run(AUDIT, 0))
        time.sleep(0.1)

    def repeat(step, kv):
        def run(*words):
            if not isinstance(reply := kv("EVAL", *words), Err):
                return reply
            errors.append(reply)
            time.sleep(0.05)

        while not stop.is_set():
            step(run)

    for name in ports:
        start(name)
    threads = [threading.Thread(target=repeat, args=(step, Client(port)), daemon=True) for port in ports.values() for step in [produce] * 2 + [work] * 6]
    threads.append(threading.Thread(target=repeat, args=(audit, Client(client.port)), daemon=True))
    for thread in threads:
        thread.start()
    for turn in range(6):
        time.sleep(2)
        if not CONTROL:
            node = within(10, lambda: fleet.voters(["q:wait", "q:active", "q:id"][turn % 3]))[0]
            fleet.kill(gateway := f"g{turn % 3}", node)
            start(gateway)
            fleet.restart(node)
    before = len(finished)
    went_on = within(15, lambda: len(finished) >= before + 100)
    stop.set()
    for thread in threads:
        thread.join()
    expect(went_on, f"only {len(finished) - before} jobs were done in the 15 s after the last fault: {errors[-1:]}")
    expect(set(audits) - {None} == {0}, f"the audits found {set(audits)}")
    expect(len({id for id, *_ in taken}) == len(taken), "a job was taken twice")
    expect(all(added.get(id, data) == data and times == 1 for id, data, times in taken), "a job was taken with the wrong data")
    expect(all(reply == 1 for _, reply in finished), "a job had lost its lock or its place")
    wait, active, done = (client.insist(read, key, 0, -1) for read, key in [("LRANGE", "q:wait"), ("LRANGE", "q:active"), ("ZRANGE", "q:done")])
    last = int(client.insist("GET", "q:id"))
    expect(sorted(map(int, wait + active + done)) == list(range(1, last + 1)) and max(map(int, added)) <= last, "a job is missing, or in two lists")
    expect(set(wait).isdisjoint(id for id, *_ in taken) and set(done).issuperset(id for id, _ in finished), "an acknowledged step is lost")
    expect(not (CONTROL and errors), f"{len(errors)} calls failed without a fault: {errors[:1]}")
    return f"{len(added)} jobs were added and {len(finished)} done, {audits.count(0)} audits held, and {len(errors)} calls failed"


check(story)
