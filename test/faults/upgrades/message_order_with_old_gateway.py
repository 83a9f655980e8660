#!/usr/bin/env python3
"""A gateway of this release and one of the last (LAST_SPOTKV) each have publishers and subscribers on many plain and shard channels. A node is killed meanwhile.

Right: every subscriber gets each confirmed message once, and in order within its channel. From and to this release's gateway, each connection's are all in order.
Control: no node is killed."""
import lib
from lib import *


def story():
    fleet, new = small_cluster(16)
    old = Client(free_port())
    lib._binary = os.environ["LAST_SPOTKV"]
    fleet.start("old gateway", "gateway", "--listen", f"127.0.0.1:{old.port}", "--seed", fleet.addresses(fleet.awake()))
    need(old.insist("GET", "nothing") is None, "the old gateway does not serve")
    ports, heard, confirmed, end = {"new": new.port, "old": old.port}, {"new": [], "old": []}, set(), time.monotonic() + 12

    def hear(listener, into):
        try:
            while True:
                into.append(tuple(word.decode() for word in listener._read()[-2:]))
        except TimeoutError:
            pass

    def publish(name):
        own, n = Client(ports[name[:3]]), 0
        while time.monotonic() < end:
            commands = [(*random.choice([("PUBLISH", f"{random.choice('ab')}{random.randrange(200)}"), ("SPUBLISH", f"s{random.randrange(4)}")]), f"{name} {n + i:08}")
                        for i in range(random.choice([1, 1, 2, 30]))]
            n += len(commands)
            confirmed.update(c[1:] for c, reply in zip(commands, own.pipeline(commands)) if not isinstance(reply, Err) and c[1][0] != "b")
    threads = []
    for release, port in ports.items():
        listener = Client(port, timeout=8)
        need(all(isinstance(listener(*c), list) for c in [("PSUBSCRIBE", "a*"), *(("SSUBSCRIBE", f"s{i}") for i in range(4))]), "SUBSCRIBE failed")
        threads += [threading.Thread(target=hear, args=[listener, heard[release]]), *(threading.Thread(target=publish, args=[f"{release}{i}"]) for i in range(2))]
    for t in threads:
        t.start()
    time.sleep(4)
    if not CONTROL:
        fleet.kill("n3")
    for t in threads:
        t.join()
    need(len(confirmed) > 100, "few messages were confirmed")
    for release, got in heard.items():
        expect(len(set(got)) == len(got) and confirmed <= set(got), f"the {release} gateway's subscriber got {len(got)} messages, and missed {len(confirmed - set(got))}")
        last = {}
        for channel, message in got:
            scope = message[:4], "" if release == message[:3] == "new" else channel
            expect(message > last.get(scope, ""), f"at the {release} gateway, {message} came after {last.get(scope)}")
            last[scope] = message
    return f"{len(confirmed)} messages came in order"


check(story)
