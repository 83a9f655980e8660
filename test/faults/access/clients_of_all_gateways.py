#!/usr/bin/env python3
"""Three gateways each have a worker's connection. Then the planner's node and one gateway are killed.

Right: CLIENT LIST through the first names every live worker, or gives an error, and is whole again within 30 s. CLIENT KILL closes them all.
"""

from lib import *


def story():
    fleet, admin = small_cluster(4)
    ports = [admin.port]
    for name in "second", "third":
        ports.append(free_port())
        fleet.start(name, "gateway", "--seed", fleet.addresses(fleet.awake()), "--listen", f"127.0.0.1:{ports[-1]}")
    need(within(30, lambda: all(Client(port)("PING") == "PONG" for port in ports)), "the gateways did not start")
    workers = [Client(port, patient=True) for port in ports]
    for worker in workers:
        worker("CLIENT", "SETNAME", "worker")

    def lists(count):
        reply = admin("CLIENT", "LIST", "NAME", "worker")
        expect(isinstance(reply, Err) or reply.count(b"\n") == count, f"it lists {reply}")
        return not isinstance(reply, Err)

    time.sleep(3)  # a gateway that started below format 8 reports within 2 s
    expect(within(30, lambda: lists(3)), "there is no list in the calm")
    began = time.time()
    for _ in range(100):
        lists(3)
    each = (time.time() - began) * 10
    planners = [name for name in fleet.awake() if "planning for the cell" in open(fleet.path(name + ".log")).read()]
    need(planners, "no node says that it plans")
    fleet.kill("third", planners[0])
    expect(within(30, lambda: lists(2)), "there is no list after the kills")
    expect(admin("CLIENT", "KILL", "NAME", "worker") == 2, "the count of the kill is wrong")
    for worker in workers[:2]:
        try:
            raise Wrong(f"a killed connection got {worker._read()}")
        except ConnectionError:
            pass
    return f"every list was whole, and took {each:.1f} ms in the calm"


check(story)
