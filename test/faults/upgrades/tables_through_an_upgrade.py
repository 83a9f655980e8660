#!/usr/bin/env python3
"""Carts of JSON are overwritten while all nodes but one are upgraded, one more joins, and that is undone. Then all are upgraded.
Bits flip in the tables of two nodes, all nodes are killed, every machine is replaced, and backups of both releases are restored.

Right: the last release opens all that was written before the format rose, and every key is right after each step. LAST_SPOTKV names that release.
"""
import lib
from carts import *

lib.TIME_LIMIT = 500


def story():
    this, last = lib._binary, shutil.which(os.environ.get("LAST_SPOTKV", ""))
    need(last, "LAST_SPOTKV must name the last release")
    lib._binary = last
    fleet = Fleet("--link-mbit", 10000, "--term-notice", "60s", memory_mb=128)
    nodes = fleet.spot(range(6))
    fleet.found(6, "--split-mb", 8)
    carts = Carts(fleet.gateway(), 25_000)
    carts.write(carts.keys)

    def settle(when):
        expect(within(90, fleet.healthy), f"{when}, {fleet.health()}")
        carts.check(when)
        for name in fleet.awake():
            expect(not os.path.exists(fleet.path(f"{name}/replicas.aside")), f"{when}, {name} has set its data aside")
        say(f"{when}: {fleet.health()}, and the tables have {[table_mb(fleet, name) for name in fleet.awake()]} MB")

    def restart(names, binary):
        lib._binary = binary
        for name in names:
            fleet.send(signal.SIGUSR1, name)
            fleet.processes[name].wait(60)
            fleet.seeds = fleet.addresses(fleet.awake())
            carts.churn(0.5)
            fleet.restart(name)
            expect(within(60, lambda: not carts.churn(0.5) and fleet.healthy()), f"after a restart of {name}, {fleet.health()}")
            expect(fleet.running(name), f"{name} ended: {open(fleet.path(name + '.log')).read()[-400:]}")

    def back_up(name):
        expect((done := fleet.spotkv("backup", "--seed", fleet.addresses(fleet.awake()), "--to", fleet.path(name), seconds=120)).returncode == 0, done.stderr[-300:])
        return fleet.path(name), dict(carts.versions)

    restart(nodes[:5], this)
    nodes[:0] = fleet.spot([6])
    carts.write(carts.keys)
    settle("with one old node")
    restart(nodes[:6], last)
    settle("once that was undone")
    backups = [back_up("old")]
    restart(nodes, this)
    carts.client = fleet.gateway()
    expect(within(60, lambda: format_of(carts.client) >= 8), "the format did not rise")
    for _ in range(2):
        carts.write(carts.keys)
    settle("after the upgrade")

    for path in table_files(fleet, "n1")[::2] + table_files(fleet, "n2")[1::3]:
        try:
            with open(path, "r+b") as file:
                file.seek(at := random.randrange(max(os.path.getsize(path), 1)))
                byte = file.read(1) or b"\0"
                file.seek(at)
                file.write(bytes([byte[0] ^ 1 << random.randrange(8)]))
        except FileNotFoundError:
            pass  # it has been merged
    fleet.kill(*nodes)
    for name in nodes:
        fleet.restart(name)
    carts.check("with flipped bits", seconds=60)
    backups.append(back_up("new"))
    carts.churn(3)
    expect(within(90, fleet.healthy), f"with flipped bits, {fleet.health()}")

    fleet.seeds = fleet.addresses(fleet.awake())
    fleet.spot(range(7, 13), pools=6)
    for some in nodes[:4], nodes[4:]:
        fleet.send(signal.SIGTERM, *some)
        expect(within(70, lambda: (carts.churn(0.5), not any(map(fleet.running, some)))[1]), "nodes outlived their notice")
    settle("on new machines")
    fleet.kill(*fleet.awake())

    for place, carts.versions in backups:
        other, client = small_cluster(4, nodes=5)
        with other:
            expect((done := other.spotkv("restore", "--seed", other.seeds, "--from", place, seconds=120)).returncode == 0, done.stderr[-300:])
            carts.check(f"after a restore of the {os.path.basename(place)} backup", client)
            expect(client.insist("DBSIZE") == sum(client.pipeline([("EXISTS", *carts.keys[i:i + 100]) for i in range(0, len(carts.keys), 100)])), "DBSIZE is wrong after a restore")
    return "every key was right after each step"


check(story)
