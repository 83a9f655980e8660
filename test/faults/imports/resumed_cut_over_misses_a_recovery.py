#!/usr/bin/env python3
"""A wave takes a shard just as a cut-over has compared the keys. The cut-over decides, cannot open that shard, and says to run it again.
The operator runs `recover`, which recreates the shard, and then the cut-over again. The source still has every key.

Right: a cut-over that exits with 0 leaves the cluster with the source's keys. CONTROL=1 brings the machines back, in place of `recover`.
A proxy before the source only times the wave: it kills the machines at the CONFIG REWRITE that saves the fence.
"""
from lib import *
from following import Follower, Server


def story():
    fleet = Fleet(memory_mb=128)
    fleet.spot(range(12))
    fleet.found(8, "--no-standbys")
    source, listener = Server(fleet), socket.create_server(("127.0.0.1", port := free_port()))
    keys = list(save(source.ask, {f"order:{i}": "paid" for i in range(600)}))
    voters = {fleet.locate(key)["shard"]: set(fleet.voters(key)) for key in fleet.key_of_each_shard(8)}
    doomed = min(voters.values(), key=lambda names: len(names & voters[0]))
    need(len(doomed & voters[0]) < 3, "every shard shares a majority with the first")

    struck = threading.Event()

    def carry(a, b):
        try:
            while data := a.recv(65536):
                if b"\r\nREWRITE\r\n" in data and not struck.is_set() and Client(source.port)("CONFIG", "GET", "min-replicas-to-write")[1] != b"0":
                    struck.set()
                    fleet.kill(*doomed)
                b.sendall(data)
            b.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def serve():
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", source.port))
            for ends in (near, far), (far, near):
                threading.Thread(target=carry, args=ends, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()

    follower = Follower(fleet, "--follow", f"redis://127.0.0.1:{port}").start()
    follower.catch_up()
    done = follower.beside("--cut-over", "--patience", "8s")
    say(done.stdout, done.stderr[-300:])
    need("run this again" in done.stderr, "the first cut-over did not stop at the opening")
    fleet.seeds = fleet.addresses(fleet.awake())
    need((done := fleet.command("recover", "--all-silent", "--accept-data-loss", *["--dry-run"] * CONTROL)).returncode == 0, done.stderr)
    say(done.stdout)
    for name in doomed if CONTROL else ():
        fleet.restart(name)
    need(within(60, fleet.healthy), fleet.health())
    time.sleep(3)
    say("the follower:", follower.said().splitlines()[-1])
    done = follower.beside("--cut-over")
    say(done.stdout, done.stderr)
    if done.returncode:
        return "the second cut-over was refused"
    client = fleet.gateway()
    missing = [client.insist("EXISTS", key) for key in keys].count(0)
    expect(not missing, f"the cut-over exited with 0, and the cluster lacks {missing} of the source's {source.ask('DBSIZE')} keys")
    return "the cluster has every key"


check(story)
