#!/usr/bin/env python3
"""A gateway is busy: 650 clients each send a pipeline of 1,000 commands, and wait for its replies before the next. No node fails.
Another client sends five SETs of `old`. Then its connection is lost: all its further packets are dropped.
After 4 s it sets one of those keys to `new` through a second gateway, which confirms that.

Right: the keys stay `new`. The guarantees allow such an overwrite only "for about 3 s after it reaches its own gateway".
Control: no other pipelines.
"""
import asyncio, multiprocessing, os, socket, sys, threading, time
sys.dont_write_bytecode = True
from lib import CONTROL, Client, Err, check, expect, free_port, need, say, small_cluster, system

CLIENTS, WAIT = int(os.environ.get("CLIENTS", 650)), float(os.environ.get("WAIT", 4))
SHARDS, SETS = int(os.environ.get("SHARDS", 16)), int(os.environ.get("SETS", 5))


def encode(commands):
    return b"".join(b"*%d\r\n" % len(c) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w.encode()) for w in c) for c in commands)


def crowd(port, clients, seconds):
    """Each client sends its next pipeline as soon as the last is answered. They start together."""
    answers = []

    async def caller(data):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        while True:
            began, lines, refused = time.monotonic(), 0, 0
            writer.write(data)
            while lines < 1000:
                if not (got := await reader.read(1 << 17)):
                    return
                lines, refused = lines + got.count(b"\n"), refused + got.count(b"-")
            answers.append((time.monotonic() - began, refused))

    async def main():
        loads = [encode([("HINCRBY", f"h{i}.{j}", "f", "1") for j in range(1000)]) for i in range(clients)]
        await asyncio.wait([asyncio.create_task(caller(data)) for data in loads] + [asyncio.create_task(asyncio.sleep(0))], timeout=seconds)
    asyncio.run(main())
    say(f"the load: {len(answers)} pipelines, with {sum(n for _, n in answers)} errors; the longest took {max(answers, default=[0])[0]:.1f} s")


def story():
    system("ip", "rule", "add", "pref", "100", "lookup", "local")
    system("ip", "rule", "del", "pref", "0")
    fleet, client = small_cluster(SHARDS, memory_mb=512)
    other = Client(free_port())
    fleet.start("second", "gateway", "--listen", f"127.0.0.1:{other.port}", "--seed", fleet.addresses(fleet.awake()))
    need(other.insist("SET", "k", "x") == "OK", "the second gateway takes no write")
    core = sorted(os.sched_getaffinity(0))[int(os.environ.get("CORE", 0))]
    for name in fleet.awake():  # a small cell: its nodes share one processor
        system("taskset", "-a", "-p", "-c", core, fleet.processes[name].pid)
    load = multiprocessing.Process(target=crowd, args=(client.port, 0 if CONTROL else CLIENTS, 40))
    load.start()
    time.sleep(10)
    rounds = []

    def witness(r):
        began = time.monotonic()
        replies = Client(client.port, 40).pipeline([("SET", f"w{r}.{j}", "v") for j in range(SETS)])
        say(f"  a pipeline like it, named impatient, got {replies[0]} after {time.monotonic() - began:.1f} s")

    def lose(r):
        mine, source = [f"r{r}.{j}" for j in range(SETS)], f"127.0.0.{10 + r}"
        s = socket.create_connection(("127.0.0.1", client.port), source_address=(source, 0))
        s.sendall(encode([("CLIENT", "SETNAME", os.environ.get("NAME", "shop"))]))
        s.recv(100)
        s.sendall(encode([("SET", k, "old") for k in mine]))
        sent = time.monotonic()
        time.sleep(0.1)
        system("ip", "rule", "add", "pref", "10", "from", source, "blackhole")
        system("ip", "rule", "add", "pref", "10", "to", source, "blackhole")
        time.sleep(WAIT)
        s.close()
        second = Client(other.port)
        if second.insist("SET", mine[0], "new") != "OK":
            return
        confirmed = time.monotonic() - sent
        while (value := second("GET", mine[0])) != b"old" and time.monotonic() < sent + 25:
            time.sleep(0.1)
        say(f"round {r}: `new` was confirmed at {confirmed:.1f} s, and at {time.monotonic() - sent:.1f} s the key is {value}, and its neighbour {second('GET', mine[1])}")
        rounds.append(time.monotonic() - sent if value == b"old" else 0)
    threads = []
    for r in range(4):
        for play in lose, witness:
            threads.append(threading.Thread(target=play, args=(r,)))
            threads[-1].start()
        time.sleep(1)
    for t in threads:
        t.join()
    need(rounds, "the second gateway took no write")
    rounds = [took for took in rounds if took]
    load.join()
    expect(not rounds, f"in {len(rounds)} of 4 rounds a confirmed write was overwritten by one sent {max(rounds, default=0):.1f} s earlier, on a lost connection")
    return "no confirmed write was overwritten"


check(story, private=True)
