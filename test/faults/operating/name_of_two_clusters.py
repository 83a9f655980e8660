#!/usr/bin/env python3
"""One DNS name has an address in each of two clusters, which have the same secret, here none. It is the only seed of each program.

The check has a network and an /etc/hosts of its own.

Right: `status`, `drain`, `backup`, a gateway and a new node all refuse, and say why.
Control: the name has two addresses in one cluster, and all of them work.
"""
from lib import *

SEED, WHY = "seeds.cluster.test:7000", "different clusters"


def cluster(*hosts):
    fleet = Fleet()
    for i in range(6):
        fleet.node(f"n{i}", f"p{i}", f"z{i % 3}", at=f"{hosts[i]}:7000" if i < len(hosts) else None)
    fleet.found(2)
    return fleet


def story():
    with tempfile.NamedTemporaryFile("w") as hosts:
        hosts.write("127.0.0.2 seeds.cluster.test\n127.0.0.3 seeds.cluster.test\n")
        hosts.flush()
        mount("--bind", hosts.name, "/etc/hosts")
        fleet = cluster("127.0.0.2", "127.0.0.3") if CONTROL else cluster("127.0.0.2")
        if not CONTROL:
            cluster("127.0.0.3")
        refused = {}
        for words in ("status",), ("backup", "--to", fleet.path("backup")), ("drain", "n5", "--cancel"):
            done = fleet.command(*words, seeds=SEED)
            refused[words[0]] = done.returncode != 0 and WHY in done.stderr
        fleet.gateway(seeds=SEED)
        fleet.node("newcomer", "p7", "z1", seeds=SEED)
        for name in "gateway", "newcomer":
            ended = within(5, lambda: not fleet.running(name))
            with open(fleet.path(name + ".log")) as log:
                refused[name] = bool(ended) and WHY in log.read()
        wrong = [name for name, did in refused.items() if did == bool(CONTROL)]
        expect(not wrong, f"these {'refused' if CONTROL else 'took one of the clusters'}: {', '.join(wrong)}")
        return "none refused" if CONTROL else "all refused"


check(story, private=True)
