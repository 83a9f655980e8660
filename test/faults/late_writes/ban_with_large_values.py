#!/usr/bin/env python3
"""A Node.js service has one node-redis (or LIBRARY=ioredis) connection with default options, which all its requests share. 50 requests a second
each set a small key and a value of 100 KB. The link has packets of 1,500 bytes and 1 Gbit/s. All nodes are paused for 4 s, once.
Needs node, the library in NODE_PATH, and tc.

Right: from 3 s after the nodes woke, no write fails.
Control: there is no pause.
"""
import sys
sys.dont_write_bytecode = True
from lib import *
SIZE, RATE, LIBRARY = (os.environ.get(k, v) for k, v in (("SIZE", "100000"), ("RATE", "1gbit"), ("LIBRARY", "redis")))
SERVICE = """(async () => {
const [port, size, name] = process.argv.slice(1), library = require(name), page = "x".repeat(+size);
const c = name == "ioredis" ? new library(+port, "127.0.0.1") : await library.createClient({url: "redis://127.0.0.1:" + port}).connect();
const set = (k, v) => { const t = Date.now() / 1000; c.set(k, v).then(r => console.log(t, r), e => console.log(t, e.message)) };
setInterval(() => { set("small", "1"); set("page", page) }, 20);
setTimeout(() => process.exit(), 21000) })()"""

def story(rate=RATE):
    fleet, client = small_cluster(4, nodes=5)
    if rate != "none":  # only what goes to the gateway
        system("ip", "link", "set", "lo", "mtu", 1500)
        system(*"tc qdisc add dev lo root handle 1: htb".split())
        system(*f"tc class add dev lo parent 1: classid 1:1 htb rate {rate}".split())
        system(*f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {client.port} 0xffff flowid 1:1".split())
    service = subprocess.Popen(["node", "-e", SERVICE, str(client.port), SIZE, LIBRARY], stdout=open(fleet.path("calls"), "w"))
    time.sleep(2)
    nodes = [] if CONTROL else fleet.awake()
    fleet.freeze(*nodes); time.sleep(4); fleet.wake(*nodes)
    woke = time.time()
    service.wait()
    calls = [(round(float(t) - woke, 1), r) for t, r in (line.strip().split(" ", 1) for line in open(fleet.path("calls")))]
    late = [c for c in calls if c[0] > 3]
    bad = [c for c in late if c[1] != "OK"]
    need(late, "no replies")
    expect(not bad, f"{len(bad)} of {len(late)} writes sent over 3 s after the pause failed, the last {bad and bad[-1]}; another connection gets {client('SET', 'small', 2)}")
    return f"none of {len(late)} late writes failed"

if __name__ == "__main__":
    check(story, private=True)
