#!/usr/bin/env python3
"""A client closes its connection while its write of a key waits at the leader, and writes that key through a second gateway.

  rerun   The write is a script that computes for a while. It loses its run to the new write.
  worker  It is a short script, which waits for the worker behind another client's long one.
  lock    It is an MSET, and its other key is locked by a transaction of a third gateway, which stands still for a moment.

Right: a key that was confirmed as new stays new.
Control: the client goes on at the first gateway.
"""
import select
import sys

sys.dont_write_bytecode = True
from lib import *

TRIES = 8
# A job holds up the writers of the first key that it reads, and only those.
SET_LATER = "redis.call('GET', KEYS[1]) for i = 1, tonumber(ARGV[1]) do end return redis.call('SET', KEYS[2], 'old')"
LONG = 19_000_000


def story():
    fleet = Fleet("--fixed-processors")  # on one processor the new write would wait for the script
    fleet.spot(range(1, 6))
    fleet.found(8)

    def gateway(name):
        client = Client(free_port())
        fleet.start(name, "gateway", "--listen", f"127.0.0.1:{client.port}", "--seed", fleet.addresses(fleet.awake()))
        save(client, {name: "up"})
        return client
    first, third = gateway("first"), gateway("third")
    second = first if CONTROL else gateway("second")
    began = time.monotonic()
    reply, took = third("EVAL", SET_LATER, 2, "{t}first", "{t}busy", LONG), time.monotonic() - began
    need(reply == "OK" and took > 0.07, f"the long script answers {reply} in {took:.2f} s")
    say(f"the long script takes {took:.2f} s")

    def send(port, *words):
        s = socket.create_connection(("127.0.0.1", port))
        s.sendall(b"*%d\r\n" % len(words) + "".join(f"${len(str(w))}\r\n{w}\r\n" for w in words).encode())
        return s

    def give_up(key, *command, then=lambda: None):
        with send(first.port, *command):
            time.sleep(0.05)
        time.sleep(0.01)
        reply = second("SET", key, "new")
        then()
        time.sleep(1.2)
        return reply == "OK" and second.insist("GET", key)

    def rerun(key):
        return give_up(key, "EVAL", SET_LATER, 2, "{t}first", key, LONG)

    def worker(key):
        with send(third.port, "EVAL", SET_LATER, 2, "{t}other", "{t}busy", LONG):
            time.sleep(0.02)
            return give_up(key, "EVAL", SET_LATER, 2, "{t}first", key, 5_000_000)

    def lock(key):
        def locked():
            fleet.freeze("third")
            with send(second.port, "GET", "{t}locked") as s:
                if not select.select([s], [], [], 0.04)[0]:
                    return True
            fleet.wake("third")
        with Load(third.port, [lambda: ("MSET", "{t}locked", 1, *(w for i in range(8) for w in (f"far{i}", 1)))], pause=0):
            need(within(20, locked, pause=0.013), "the third gateway never stood still with the lock")
            return give_up(key, "MSET", "{t}locked", "old", key, "old", then=lambda: fleet.wake("third"))

    def play(case):
        keys = [f"{{t}}{case.__name__}{i}" for i in range(TRIES)]
        save(first, dict.fromkeys(keys, "start"))
        with Load(first.port, [lambda: ("INCR", "elsewhere")] * 2, pause=0.002):  # or the scripts would set its median round trip
            time.sleep(1)
            values = [value for value in map(case, keys) if value]
        need(values, "no new write was confirmed")
        bad = sum(value != b"new" for value in values)
        expect(not bad, f"{bad} of {len(values)} confirmed writes were overwritten")
        return f"none of {len(values)} keys changed"

    return every_case({case.__name__: lambda case=case: play(case) for case in (rerun, worker, lock)})


check(story)
