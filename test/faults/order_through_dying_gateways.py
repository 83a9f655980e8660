#!/usr/bin/env python3
"""Pipelines and MULTIs on counters come through four gateways, which are killed or frozen in turn. One node gets notice, and another dies.

Right: one order of all commands explains every reply (bench/ordercheck), with few keys and with many. The control has no faults."""
from lib import *

SECONDS = 20


def story():
    fleet, _ = small_cluster(32, nodes=8)
    checker, ports = fleet.path("ordercheck"), [free_port() for _ in range(4)]
    system("go", "-C", os.path.dirname(os.path.abspath(__file__)), "build", "-o", checker, "../../bench/ordercheck")
    start = lambda port: fleet.start(f"gateway{port}", "gateway", "--listen", f"127.0.0.1:{port}", "--seed", fleet.addresses(fleet.awake()))
    for port in ports:
        start(port)
        need(within(20, lambda: Client(port)("GET", "nothing") is None, pause=0.05), "a gateway does not serve")
    addresses = ",".join(f"127.0.0.1:{port}" for port in ports)
    loads = [subprocess.Popen([checker, "--addr", addresses, "--connections", "16", "--keys", keys, "--duration", f"{SECONDS}s"],
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) for keys in ("20", "100000")]
    doomed, dead = random.sample(fleet.awake(), 2)
    for turn in range(0 if CONTROL else SECONDS - 4):
        name = f"gateway{(port := random.choice(ports))}"
        if turn % 2:
            fleet.kill(name)
            start(port)
        else:
            fleet.send(signal.SIGSTOP, name)
        if turn == 4:
            fleet.send(signal.SIGTERM, doomed)
        elif turn == 9:
            fleet.kill(dead)
        time.sleep(random.uniform(0.2, 1.4))
        fleet.send(signal.SIGCONT, name)
        time.sleep(0.2)
    said = [load.communicate(timeout=SECONDS + 30)[0].strip() for load in loads]
    expect(not any(load.returncode for load in loads), "; ".join(said))
    return "; ".join(said)


check(story)
