#!/usr/bin/env python3
"""A client sends SUBSCRIBE and, as redis-py does, awaits no confirmation. Another then publishes through a second gateway, 300 times. There is no fault.
The same is played on a Valkey, whose subscriber is as far away as a gateway's write takes.

Right: Valkey's subscriber misses some, and the gateways' no more, but for 15 by chance. The finding also has a Valkey with both clients that far away.
Control: the publisher waits 30 ms."""
import multiprocessing

from channels_as_on_valkey import relay, write_time
from lib import *
from valkeys import Valkey


def missed(listener, publisher):
    n = 0
    listener("PING"), publisher("PING")
    for i in range(300):
        listener.socket.sendall(b"SUBSCRIBE result%d\r\n" % i)
        if CONTROL:
            time.sleep(0.03)
        publisher("PUBLISH", f"result{i}", "done")
        listener._read()
        listener.socket.sendall(b"UNSUBSCRIBE\r\n")
        n += not list(iter(lambda: listener._read()[0], b"unsubscribe"))
        time.sleep(0.01)
    return n


def story():
    valkey, forks = Valkey(), multiprocessing.get_context("fork")
    delay, listeners = forks.Value("d", 0), [socket.create_server(("127.0.0.1", 0)) for _ in range(2)]
    relays = [forks.Process(target=relay, args=[listener, valkey.port, delay]) for listener in listeners]
    for r in relays:
        r.start()
    try:
        far = [Client(listener.getsockname()[1]) for listener in listeners]
        fleet, first = small_cluster(16)
        second = Client(free_port())
        fleet.start("second", "gateway", "--listen", f"127.0.0.1:{second.port}", "--seed", fleet.addresses(fleet.awake()))
        second.insist("GET", "k")
        delay.value = max((write_time(first) - write_time(far[0])) / 2, 0)
        ours, theirs = missed(first, second), missed(far[0], valkey)
        finding = f"{ours} were missed through gateways, {theirs} on Valkey, and {missed(*far)} there with a distant publisher too"
        expect(theirs or CONTROL, finding)
        expect(ours <= theirs + 15, finding)
        return finding
    finally:
        for r in relays:
            r.kill()


check(story)
