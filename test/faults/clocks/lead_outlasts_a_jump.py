#!/usr/bin/env python3
"""All clocks jump 5 s ahead for 2 s while a gateway writes, and are mended. 10 s later every clock has long been right.
The leader is paused for 0.15 s. Clients send SET k old to that gateway, close after 20 ms, and confirm SET k new through a second.

Right (docs/gateway.md, "Through another gateway"): a write that was sent over 2 ms before a later one does not overwrite it.
Control: no jump.
"""
from lib import *
from skew import Clocks
from unknown_lands_two_fast_clocks import two_gateways


def closed_writes(fleet, first, second, keys):
    ready, confirmed = threading.Barrier(len(keys) + 1), []

    def use(key):
        a, b = Client(first.port), Client(second.port)
        a("PING"), b("PING")
        a.socket.settimeout(0.02)
        ready.wait(), ready.wait()
        if a("SET", key, "old").startswith("LOST") and b("SET", key, "new") == "OK":
            confirmed.append(key)
    leader, threads = fleet.voters("warm")[0], [threading.Thread(target=use, args=(key,)) for key in keys]
    save(first, {"warm": "x"}), save(second, {"warm": "x"})
    for t in threads:
        t.start()
    ready.wait()
    fleet.send(signal.SIGSTOP, leader)
    time.sleep(0.01)
    ready.wait()
    time.sleep(0.14)
    fleet.send(signal.SIGCONT, leader)
    for t in threads:
        t.join()
    time.sleep(1)
    return len(confirmed), sum(second.insist("GET", key) != b"new" for key in confirmed)


def story():
    fleet = Clocks()
    names = fleet.spot(range(1, 6))
    fleet.found(1)
    first, second = two_gateways(fleet, names)
    tried = lost = 0
    for turn in range(3):
        with Load(first.port, [("SET", "warm", "x")], pause=0.01):
            fleet.clocks(0 if CONTROL else 5, *fleet.processes)
            time.sleep(2)
            fleet.clocks(0, *fleet.processes)
            time.sleep(10)
        for i in range(6):
            t, l = closed_writes(fleet, first, second, [f"k{turn}-{i}-{j}" for j in range(10)])
            tried, lost = tried + t, lost + l
        say(f"turn {turn}: {lost} of {tried}")
    need(tried, "no write was given up")
    expect(not lost, f"{lost} of {tried} confirmed writes were overwritten by one that was sent 20 ms earlier")
    return f"none of {tried} confirmed writes was overwritten"


check(story)
