"""A socket.io server with the Redis adapter, set up as its manual says, broadcasts ten times a second. The cluster stalls once for 3.5 s.

Right: the server goes on. Wrong: the process exits, with all its sockets, since the adapter handles no error of a PUBLISH.
CONTROL=1 pauses a Valkey for as long. It needs socket.io, @socket.io/redis-adapter and redis on NODE_PATH."""
import os
import signal
import subprocess
import time

import lib

SERVER = """
const [url, kind] = process.argv.slice(1), pub = require("redis").createClient({ url }), sub = pub.duplicate();
for (const client of [pub, sub]) client.on("error", () => {});
Promise.all([pub.connect(), sub.connect()]).then(() => {
  const io = new (require("socket.io").Server)({ adapter: require("@socket.io/redis-adapter")[kind](pub, sub) });
  setInterval(() => io.emit("courier", Date.now()), 100);
  console.log("ready");
});
"""


def story():
    lib._environment["GOMAXPROCS"] = "2"

    def start(name, *words):
        p = subprocess.Popen([*map(str, words)], stdout=open(f"{lib._root}/{name}.log", "w"), stderr=subprocess.STDOUT, cwd=lib._root)
        p.ends_by = signal.SIGKILL
        lib._processes.append(p)
        return p

    def lines(name, word):
        return [line.strip()[:150] for line in open(f"{lib._root}/{name}.log") if word in line]
    if os.environ.get("CONTROL"):
        client = lib.Client(lib.free_port())
        paused = [start("valkey", "valkey-server", "--bind", "127.0.0.1", "--port", client.port, "--save", "")]
        client.insist("PING")
    else:
        fleet, client = lib.small_cluster(16)
        paused = [fleet.processes[name] for name in fleet.awake()[:4]]
    servers = {kind: start(kind, "node", "-e", SERVER, f"redis://127.0.0.1:{client.port}", kind) for kind in ("createAdapter", "createShardedAdapter")}
    lib.need(lib.within(30, lambda: all(lines(kind, "ready") for kind in servers)), "the servers do not run")
    time.sleep(1)
    for number, pause in (signal.SIGSTOP, 3.5), (signal.SIGCONT, 4):
        for p in paused:
            p.send_signal(number)
        time.sleep(pause)
    dead = [f"the server with {kind} exited with {p.poll()}: {lines(kind, 'shard ')[:1]}" for kind, p in servers.items() if p.poll() is not None]
    lib.expect(not dead, "; ".join(dead))
    return "both servers went on"


lib.check(story)
