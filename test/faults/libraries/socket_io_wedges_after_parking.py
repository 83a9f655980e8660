"""A socket.io server with the plain adapter broadcasts 500 events of 1 kB a second. Every shard parks for 20 s, and then machines come.

Right: its events flow again, and others can publish on its channel. Wrong: neither ever does, though all shards take writes.
CONTROL=1 broadcasts 50 a second, which all fit in the gateway's read-ahead. It needs test/clients' node modules on NODE_PATH."""
import lib
from lib import *

SERVER = """
const pub = require("redis").createClient({ url: process.argv[1] }), sub = pub.duplicate();
for (const client of [pub, sub]) client.on("error", () => {});
process.on("unhandledRejection", () => {});
Promise.all([pub.connect(), sub.connect()]).then(() => {
  const io = new (require("socket.io").Server)({ adapter: require("@socket.io/redis-adapter").createAdapter(pub, sub) });
  setInterval(() => { for (let i = 0; i < process.argv[2]; i++) io.emit("courier", "x".repeat(1000)); }, 20);
});
"""


def story():
    lib._environment["GOMAXPROCS"] = "2"
    fleet, client = small_cluster(4, nodes=5)
    server = subprocess.Popen(["node", "-e", SERVER, f"redis://127.0.0.1:{client.port}", "1" if CONTROL else "10"])
    server.ends_by = signal.SIGKILL
    lib._processes.append(server)

    def flows():
        listener = Client(client.port, 3)
        try:
            return listener("SUBSCRIBE", "socket.io#/#")[0] == b"subscribe" and b"courier" in listener._read()[2]
        except OSError:
            return False
    need(within(20, flows), "the server does not broadcast")
    fleet.send(signal.SIGTERM, "n3", "n4", "n5")
    need(within(60, lambda: all(isinstance(client("SET", k, "x"), Err) for k in range(30))), "not all shards parked")
    time.sleep(20)
    fleet.spot(range(6, 9))
    need(within(40, lambda: all(client("SET", k, "x") == "OK" for k in range(30))), "the shards take no writes")
    again, reply = within(25, flows), client("PUBLISH", "socket.io#/#", "x")
    expect(again and not isinstance(reply, Err), f"25 s after the outage its events {'flow' if again else 'do not flow'}, and another client's PUBLISH gets {reply}")
    return "its events flow again"


check(story)
