#!/usr/bin/env python3
"""Sentinel fails over while a cut-over compares the keys, and so rewrites the new master's file of settings, with the fence in it.
The cut-over fails, lifts the fence, and says that the source's setting is as before. The operator gives up. Later that master restarts.

Right: docs/migration.md says that if the cut-over fails, "the source takes writes again". It still does after a restart.
CONTROL=1 fails over before the cut-over, and interrupts that instead.
"""
import lib
from following import PROGRAM, Follower, Server
from lib import *
from source_clusters import role, sentinel


def story():
    fleet, _ = small_cluster(4, memory_mb=128)

    def start_on_file(server):
        server.process = fleet.processes[f"server{server.port}"] = subprocess.Popen([PROGRAM, "./conf"], cwd=server.dir)
        server.process.ends_by = signal.SIGKILL
        lib._processes.append(server.process)
        need(within(30, lambda: server.ask("PING") == "PONG", 0.05), "a server did not start")
    master, replica = Server(fleet), Server(fleet)
    replica.kill()
    with open(os.path.join(replica.dir, "conf"), "w") as conf:
        conf.write(f"bind 127.0.0.1\nport {replica.port}\nlogfile log\nreplicaof 127.0.0.1 {master.port}\n")
    need(master.ask("DEBUG", "POPULATE", 300_000) == "OK", "no keys")
    need(master.ask("ACL", "SETUSER", "default", "-client|tracking") == "OK", "no ACL")  # so that every key is compared behind the fence
    start_on_file(replica)
    replica.await_master()
    watcher = sentinel(fleet, master, "sentinel down-after-milliseconds shop 30000")
    need(within(20, lambda: watcher("SENTINEL", "replicas", "shop")), "Sentinel does not know the replica")
    follower = Follower(fleet, "--follow", master.url).start()
    follower.catch_up(120)

    def fail_over():
        need(watcher.insist("SENTINEL", "FAILOVER", "shop") == "OK", "Sentinel refused")
        need(within(40, lambda: (role(master), role(replica)) == ("slave", "master")), "there was no failover")
    if CONTROL:
        fail_over()
        master.await_master()
        follower.catch_up(120)
    fleet.start("cut-over", "import", "--seed", fleet.addresses(fleet.awake()), *follower.flags, "--cut-over")
    need(within(90, lambda: replica.ask("CONFIG", "GET", "min-replicas-to-write")[1] == b"999", 0.01), "no fence was raised")
    fleet.send(signal.SIGINT, "cut-over") if CONTROL else fail_over()
    need(fleet.processes["cut-over"].wait(60), "the cut-over ended before the failover")
    with open(fleet.path("cut-over.log")) as log:
        say(log.read())
    need(follower.beside("--abandon").returncode == 0, "the follow was not abandoned")
    expect((reply := replica.ask.insist("SET", "order:1", "paid", seconds=3)) == "OK", f"after the failed cut-over the source says {reply}")

    replica.process.terminate()
    replica.process.wait(30)
    start_on_file(replica)
    expect((reply := replica.ask.insist("SET", "order:2", "paid", seconds=8)) == "OK", f"the fence was lifted, and after a restart the source says {reply}")
    return "the source takes writes after a restart"


check(story)
