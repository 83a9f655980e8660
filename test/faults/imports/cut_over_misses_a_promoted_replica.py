#!/usr/bin/env python3
"""A master and its replica are in two zones, with Sentinel and the application in the replica's. The follower has seen both servers.
The link between the zones fails. Sentinel promotes the replica, and the application goes on there. The operator, on the old master's side, cuts over.

Right: docs/migration.md says that the cut-over stops "every server of the source, so it must reach each". So it fails, or no write is missing.
CONTROL=1 leaves the link up.
"""
import following
import lib
from following import Follower, Server
from lib import *

HERE, THERE = "10.9.0.1", "10.9.0.2"


def story():
    fleet, client = small_cluster(4, memory_mb=128)

    def spawn(*words):
        process = subprocess.Popen(list(map(str, words)), cwd=tempfile.mkdtemp(dir=fleet.dir), stdout=subprocess.DEVNULL)
        process.ends_by = signal.SIGKILL
        lib._processes.append(process)
        return process.pid
    zone = spawn("unshare", "--net", "sleep", 300)
    need(within(5, lambda: os.readlink(f"/proc/{zone}/ns/net") != os.readlink("/proc/self/ns/net"), 0.02), "no second network")
    far = ["nsenter", "--target", str(zone), "--net"]
    system("ip", "link", "add", "near", "type", "veth", "peer", "name", "far", "netns", zone)
    for inside, link, address in ([], "near", HERE), (far, "far", THERE):
        system(*inside, "ip", "addr", "add", address + "/24", "dev", link)
        system(*inside, "ip", "link", "set", link, "up")
        system(*inside, "ip", "link", "set", "lo", "up")

    def there(host, port, *lines):
        return subprocess.run([*far, "valkey-cli", "-h", host, "-p", str(port)], input="\n".join(lines), capture_output=True, text=True).stdout.split()
    master = Server(fleet, "--bind", "127.0.0.1", HERE, "--protected-mode", "no")
    with open(fleet.path("replica.conf"), "w") as conf:
        conf.write(f"bind {THERE}\n")
    spawn(*far, following.PROGRAM, fleet.path("replica.conf"), "--port", 6379, "--protected-mode", "no", "--save", "", "--replicaof", HERE, master.port)
    need(within(20, lambda: "state=online" in (master.info("slave0") or "")), "the replica did not start")
    with open(fleet.path("sentinel.conf"), "w") as conf:
        conf.write(f"bind {THERE}\nport 26379\nsentinel monitor shop {HERE} {master.port} 1\nsentinel down-after-milliseconds shop 5000\n")
    spawn(*far, following.PROGRAM, fleet.path("sentinel.conf"), "--sentinel")
    need(within(20, lambda: THERE in there(THERE, 26379, "SENTINEL replicas shop")), "Sentinel does not know the replica")

    def current():
        return there(THERE, 26379, "SENTINEL get-master-addr-by-name shop")

    def order(numbers):
        return there(*current(), *(f"SET order:{i} paid" for i in numbers)).count("OK")
    need(order(range(100)) == 100, "a write failed")
    follower = Follower(fleet, "--follow", f"redis://{HERE}:{master.port}").start()
    follower.catch_up()

    if not CONTROL:
        system(*far, "ip", "link", "set", "far", "down")
        need(within(40, lambda: current()[0] == THERE), "Sentinel did not fail over")
    need(order(range(100, 300)) == 200, "a write failed")
    if not CONTROL:
        need(within(90, lambda: THERE.encode() not in master.ask("INFO", "replication")), "the old master still lists its replica")

    done = follower.beside("--cut-over")
    say(done.stdout, done.stderr)
    if done.returncode:
        need(not CONTROL, "the cut-over failed")
        return "the cut-over was refused"
    missing = client.pipeline([("EXISTS", f"order:{i}") for i in range(300)]).count(0)
    later = order(range(300, 350))
    expect(not missing + later, f"the cut-over exited with 0, {missing} of the source's 300 orders are missing, and the source took {later} of 50 more")
    return "every order is in the cluster, and the source takes no more"


check(story, private=True)
