#!/usr/bin/env python3
"""Two shippers share a place. The one that writes loses its network to the cluster for a minute, and still reaches the place.
The spare reaches both, every shard is healthy, and clients write across tags.

Right: the spare takes over, so the feed goes on and has no gap. CONTROL=1 kills the first shipper in place of the cut.
"""
from feeds import *


def story():
    mount("-t", "tmpfs", "none", "/run")
    system("sh", "-ec", """ip netns add far; ip link add near type veth peer name eth0 netns far; ip addr add 10.9.0.1/24 dev near; ip link set near up
        ip -n far addr add 10.9.0.2/24 dev eth0; ip -n far link set eth0 up; ip -n far link set lo up""")
    fleet = Fleet()
    fleet.spotkv("secret", fleet.path("secret"))
    fleet.environment["SPOTKV_SECRET_FILE"] = fleet.path("secret")
    for i in range(5):
        fleet.node(f"n{i}", f"p{i}", f"z{i % 3}", at=f"10.9.0.1:{free_port()}")
    fleet.found(16)
    client, feed = fleet.gateway(), Feed(fleet)
    first = subprocess.Popen(["nsenter", "--net=/run/netns/far", lib._binary, "backup", "--seed", fleet.addresses(fleet.awake()), "--to", feed.place, "--follow"],
                             stdout=open(fleet.path("shipper.log"), "w"), stderr=subprocess.STDOUT, env=fleet.environment)
    first.ends_by = signal.SIGKILL
    lib._processes.append(first)
    feed.await_base()
    feed.ship(name="spare")
    need(within(20, lambda: "stands by" in log_of(fleet, "spare") + log_of(fleet, "shipper")), "no shipper stands by")
    if "stands by" in log_of(fleet, "shipper"):  # the spare has won the next segment
        fleet.send(signal.SIGSTOP, "spare")
        need(within(20, lambda: "takes over" in log_of(fleet, "shipper")), "the first shipper does not take over")
        time.sleep(3)
        fleet.send(signal.SIGCONT, "spare")
        need(within(20, lambda: "stands by" in log_of(fleet, "spare")), "the spare does not stand by")
    since = date()
    with Load(client.port, [lambda: ("MSET", f"a{random.random()}", 1, f"b{random.random()}", 1)] * 4, pause=0.01) as load:
        time.sleep(4 + random.random())
        first.kill() if CONTROL else system("nft", "add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ip saddr 10.9.0.2 drop")
        time.sleep(45)
        healthy, during = fleet.healthy(), fleet.spotkv("restore", "--verify-only", "--from", feed.place, "--until", "now")
        CONTROL or system("nft", "flush ruleset")
        time.sleep(5)
    need(healthy, "the cluster was not healthy")
    say(f"{len(load.errors())} of {len(load.calls)} writes failed\nthe first:", log_of(fleet, "shipper")[-700:], "\nthe spare:", log_of(fleet, "spare")[-400:])
    after = feed.changes("--since", since, "--until", "now", "--match", "none")
    expect(during.returncode == after.returncode == 0, f"45 s into the cut: {during.stderr[:200]} Afterwards: {after.stderr[:400]}")
    return "the spare took over, and the feed has no gap"


check(story, private=True)
