"""Two socket.io servers share the plain Redis adapter. A browser is on the first. For each order, the second runs
socketsJoin(room), to(room).emit(...) and socketsLeave(room). Then it emits rising numbers, to the browser and to everybody in turn. There is no fault.

Right: the browser gets every order's event, and the numbers in order. Wrong: events are lost or swapped, since the
adapter's channels overtake each other. CONTROL=1 uses Valkey. It needs socket.io, its client and Redis adapter, and redis on NODE_PATH."""
import json
import os
import signal
import subprocess

import lib

PROGRAM = """
const sleep = require("timers/promises").setTimeout, { once } = require("events");
async function server() {
  const pub = require("redis").createClient({ url: process.argv[1] }), sub = pub.duplicate(), web = require("http").createServer();
  await Promise.all([pub.connect(), sub.connect(), once(web.listen(0, "127.0.0.1"), "listening")]);
  return new (require("socket.io").Server)(web, { adapter: require("@socket.io/redis-adapter").createAdapter(pub, sub) });
}
(async () => {
  const first = await server(), second = await server(), orders = [], numbers = [];
  const browser = require("socket.io-client").io(`ws://127.0.0.1:${first.httpServer.address().port}`, { transports: ["websocket"] });
  browser.on("order", (n) => orders.push(n)).on("number", (n) => numbers.push(n));
  await once(browser, "connect");
  await sleep(2000);
  for (let n = 0; n < 200; n++) {
    second.in(browser.id).socketsJoin(`order:${n}`);
    second.to(`order:${n}`).emit("order", n);
    await sleep(40);
    second.in(browser.id).socketsLeave(`order:${n}`);
    await sleep(10);
  }
  for (let n = 0; n < 400; n += 2) {
    second.to(browser.id).emit("number", n);
    second.emit("number", n + 1);
    await sleep(20);
  }
  await sleep(2000);
  console.log(JSON.stringify([orders, numbers]));
  process.exit();
})();
"""


def story():
    lib._environment["GOMAXPROCS"] = "2"
    if os.environ.get("CONTROL"):
        client = lib.Client(lib.free_port())
        valkey = subprocess.Popen(["valkey-server", "--bind", "127.0.0.1", "--port", str(client.port), "--save", ""], stdout=subprocess.DEVNULL, cwd=lib._root)
        valkey.ends_by = signal.SIGKILL
        lib._processes.append(valkey)
        client.insist("PING")
    else:
        _, client = lib.small_cluster(16)
    done = subprocess.run(["node", "-e", PROGRAM, f"redis://127.0.0.1:{client.port}"], capture_output=True, text=True, timeout=90)
    lib.need(done.returncode == 0, done.stderr)
    orders, numbers = json.loads(done.stdout)
    lib.need(len(numbers) == 400, f"only {len(numbers)} numbers came")
    swapped = sum(a > b for a, b in zip(numbers, numbers[1:]))
    finding = f"{200 - len(orders)} of 200 events after a socketsJoin never came, and {swapped} of 200 pairs of events were swapped"
    lib.expect(len(orders) == 200 and not swapped, finding)
    return finding


lib.check(story)
