#!/usr/bin/env python3
"""A replica that the follower has seen is down during the cut-over, as for a reboot, and then returns. Later its master is switched off,
so Sentinel, or the source's cluster, promotes it. A client that has not moved yet writes there.

Right: docs/migration.md says that the cut-over stops "every server of the source, so it must reach each". So it fails or names that replica,
or the source takes no write afterwards. CONTROL=1 leaves the replica running.
"""
from following import Follower, Server
from lib import *
from source_clusters import masters, member, replica_of, role, sentinel


def play(clustered):
    fleet, client = small_cluster(4, memory_mb=128)
    with fleet:
        if clustered:
            master = masters(fleet)[0]
            replica = replica_of(master, member(fleet))
        else:
            master = Server(fleet)
            (replica := Server(fleet, "--replicaof", "127.0.0.1", master.port)).await_master()
            watcher = sentinel(fleet, master)
            need(within(20, lambda: watcher("SENTINEL", "replicas", "shop")), "Sentinel does not know the replica")
        save(master.ask, {"{b}order:1": "paid"})
        follower = Follower(fleet, "--follow", master.url).start()
        follower.catch_up()
        if not CONTROL:
            replica.kill()
            time.sleep(10)
        done = follower.beside("--cut-over")
        say(done.stdout, done.stderr)
        if done.returncode:
            need(not CONTROL, "the cut-over failed")
            return "the cut-over was refused"
        if not CONTROL:
            if f":{replica.port}" in done.stdout + done.stderr:
                return "the cut-over named the replica"
            replica.process = subprocess.Popen(replica.process.args, cwd=replica.dir)
            replica.process.ends_by, fleet.processes["replica"] = signal.SIGKILL, replica.process
            need(within(20, lambda: replica.ask("PING") == "PONG"), "the replica did not return")
            replica.await_master()
            time.sleep(3)
        master.kill()
        need(within(40, lambda: role(replica) == "master"), "there was no failover")
        reply = replica.ask.insist("SET", "{b}order:2", "paid", seconds=5)
        expect(reply != "OK", f"the cut-over exited with 0 and did not name the replica, which has confirmed a write. The cluster reads it as {client('GET', '{b}order:2')}")
        return f"the source says {reply}"


check(lambda: every_case({"Sentinel": lambda: play(False), "cluster": lambda: play(True)}))
