#!/usr/bin/env python3
"""Clients with timeouts of a few milliseconds push numbered entries to their own lists, in every form of write. There is no fault.
One that times out closes its connection, and at once pushes to the same lists on another connection to the same gateway.

Right: each list is in the order sent, since a write that was given up never applies after a later command through the same gateway.
SECONDS_OF_LOAD (30) is how long it runs. CONTROL=1 has no client time out."""
import itertools
import multiprocessing
import struct

from lib import *

PROCESSES, THREADS, KEYS, ROUNDS = 3, 12, 4, 40
PUSH_ALL = "for _, key in ipairs(KEYS) do redis.call('RPUSH', key, ARGV[1]) end"
PUSH_UNDECLARED = "redis.call('INCR', KEYS[1]) redis.call('RPUSH', ARGV[2], ARGV[1])"


def encode(commands):
    return b"".join(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w.encode()) for w in words) for words in commands)


def write(keys, number):
    """Returns the commands of one write, whose entry names its number and form."""
    a, b = random.sample(keys, 2)
    hot = f"hot{random.randrange(2)}"
    forms = {
        "plain": lambda entry: [("RPUSH", a, entry)],
        "large": lambda entry: [("RPUSH", a, entry + " " * random.choice([3000, 40000, 300000]))],
        "read": lambda entry: [("EXISTS", a, b), ("RPUSH", a, entry)],
        "multi": lambda entry: [("MULTI",), ("RPUSH", a, entry), ("RPUSH", b, entry), ("EXEC",)],
        "hot": lambda entry: [("MULTI",), ("INCR", hot), ("RPUSH", a, entry), ("EXISTS", b), ("EXEC",)],
        "once": lambda entry: [("ONCE", f"{a}:{number}", "RPUSH", a, entry)],
        "script": lambda entry: [("EVAL", PUSH_ALL, "1", a, entry)],
        "across": lambda entry: [("EVAL", PUSH_ALL, "2", a, b, entry)],
        "undeclared": lambda entry: [("EVAL", PUSH_UNDECLARED, "1", random.choice([hot, b + ":count"]), entry, a)],
    }
    form = random.choices(list(forms), [20, 1, 4, 4, 4, 2, 3, 3, 3])[0]
    return forms[form](f"{number} {form}")


def give_up_on(port, commands):
    with socket.create_connection(("127.0.0.1", port)) as own:
        own.sendall(encode(commands))
        time.sleep(random.random() * random.choice([0.0003, 0.003, 0.03]))
        if random.random() < 0.3:
            own.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def play(port, name, end, report):
    steady, closes, late = Client(port, timeout=30, patient=True), 0, []
    while time.monotonic() < end:
        keys, numbers = [f"{name}:{closes}:{i}" for i in range(KEYS)], itertools.count()
        for _ in range(ROUNDS):
            commands = [c for _ in range(random.choice([1, 1, 2, 3, 6, 20])) for c in write(keys, next(numbers))]
            if CONTROL:
                steady.pipeline(commands)
            else:
                give_up_on(port, commands)
            steady.pipeline([c for _ in range(2) for c in write(keys, next(numbers))])
            closes += 1
        time.sleep(0.2)
        for key in keys:
            entries = [entry.decode().split()[:2] for entry in steady.insist("LRANGE", key, 0, -1)]
            late += [f"{' '.join(b)} after {' '.join(a)}" for a, b in zip(entries, entries[1:]) if int(b[0]) <= int(a[0])]
        steady("DEL", *keys)
    report.put((closes, late))


def play_many(port, process, end, report):
    threads = [threading.Thread(target=play, args=(port, f"c{process}.{i}", end, report)) for i in range(THREADS)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def story():
    _, client = small_cluster(16)
    forks = multiprocessing.get_context("fork")
    end, report = time.monotonic() + float(os.environ.get("SECONDS_OF_LOAD", 30)), forks.Queue()
    for process in range(PROCESSES):
        forks.Process(target=play_many, args=(client.port, process, end, report), daemon=True).start()
    results = [report.get(timeout=end - time.monotonic() + 60) for _ in range(PROCESSES * THREADS)]
    late = [entry for _, some in results for entry in some]
    for entry in late:
        say(entry)
    finding = f"{len(late)} late writes in {sum(closes for closes, _ in results)} closes {late[:3]}"
    expect(not late, finding)
    return finding


check(story, private=True)
