#!/usr/bin/env python3
"""A replica that the follower has seen restarts, and has not reached its master again when the cut-over runs. It answers the cut-over.
Then it syncs. The operator switches the master off, as the cut-over says, so Sentinel promotes it. A client that has not moved yet writes there.

Right: docs/migration.md says that the cut-over stops "every server of the source". So it fails or names that replica,
or the source takes no write afterwards. CONTROL=1 lets the replica reach its master before the cut-over.
"""
import lib
from following import Follower, Server
from lib import *
from source_clusters import role, sentinel


def story():
    fleet, client = small_cluster(2, nodes=5, memory_mb=128)
    master = Server(fleet)
    (replica := Server(fleet, "--replicaof", "127.0.0.1", master.port)).await_master()
    watcher = sentinel(fleet, master)
    need(within(20, lambda: watcher("SENTINEL", "replicas", "shop")), "Sentinel does not know the replica")
    save(master.ask, {"order:1": "paid"})
    follower = Follower(fleet, "--follow", master.url).start()
    follower.catch_up()
    replica.kill()
    # It comes back on an empty disk, as a pod does. A stale password keeps its link down for now, as a cut would.
    for name in set(os.listdir(replica.dir)) & {"dump.rdb"}:
        os.remove(os.path.join(replica.dir, name))
    replica.process = subprocess.Popen(replica.process.args + ([] if CONTROL else ["--masteruser", "gone", "--masterauth", "stale"]), cwd=replica.dir)
    replica.process.ends_by = signal.SIGKILL
    lib._processes.append(replica.process)
    need(within(20, lambda: replica.ask("PING") == "PONG"), "the replica did not return")
    if CONTROL:
        replica.await_master()
    done = follower.beside("--cut-over")
    say(done.stdout, done.stderr)
    if done.returncode:
        need(not CONTROL, "the cut-over failed")
        return "the cut-over was refused"
    named = f":{replica.port}" in done.stdout + done.stderr
    need(replica.ask("CONFIG", "SET", "masteruser", "", "masterauth", "") == "OK", "the link cannot be mended")
    replica.await_master()
    time.sleep(3)
    master.kill()
    need(within(40, lambda: role(replica) == "master"), "there was no failover")
    reply = replica.ask.insist("SET", "order:2", "paid", seconds=5)
    expect(reply != "OK" or named, f"the cut-over exited with 0 and did not name the replica, which has confirmed a write. The cluster reads it as {client('GET', 'order:2')}")
    return f"the source says {reply}"


check(story)
