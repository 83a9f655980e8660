"""A BullMQ worker is busy, and a socket.io server with the sharded adapter sends ten events a second to another. All have their defaults.
The cluster stalls once for 3.5 s. No connection breaks.

Right: each job runs once, and each event arrives. CONTROL=1 pauses a Valkey for as long. It needs test/clients' node modules on NODE_PATH."""
import lib
from lib import *

APP = """
const url = process.argv[1], { Queue, Worker } = require("bullmq"), connection = { url }, sleep = require("timers/promises").setTimeout;
async function server() {
  const pub = require("redis").createClient({ url }), sub = pub.duplicate();
  await pub.connect(), await sub.connect();
  return new (require("socket.io").Server)({ adapter: require("@socket.io/redis-adapter").createShardedAdapter(pub, sub) });
}
(async () => {
  const a = await server(), b = await server(), queue = new Queue("{orders}", { connection });
  b.on("courier", (n) => console.log("event", `${n}`));
  await queue.addBulk(Array.from({ length: 40 }, () => ({ name: "cook", data: {} })));
  new Worker("{orders}", async (job) => { await sleep(600); console.log("job", job.id); }, { connection, concurrency: 4 }).on("error", () => {});
  await sleep(1000);
  for (let n = 0; n < 100; n++) a.serverSideEmit("courier", n), await sleep(100);
  while (await queue.getCompletedCount() < 40) await sleep(500);
  console.log("end");
})();
"""


def story():
    lib._environment["GOMAXPROCS"] = "2"

    def start(name, *words):
        p = subprocess.Popen([*map(str, words)], stdout=open(f"{lib._root}/{name}.log", "w"), stderr=subprocess.STDOUT, cwd=lib._root)
        p.ends_by = signal.SIGKILL
        lib._processes.append(p)
        return p
    lines = lambda word: [line for line in open(f"{lib._root}/app.log") if line.startswith(word)]
    if CONTROL:
        client = Client(free_port())
        paused = [start("valkey", "valkey-server", "--bind", "127.0.0.1", "--port", client.port, "--save", "")]
        client.insist("PING")
    else:
        fleet, client = small_cluster(4, nodes=5)
        paused = [fleet.processes[name] for name in fleet.awake()[:3]]
    start("app", "node", "-e", APP, f"redis://127.0.0.1:{client.port}")
    need(within(30, lambda: lines("event"), 0.05), "the program does not run")
    for number, pause in (signal.SIGSTOP, 3.5), (signal.SIGCONT, 0):
        for p in paused:
            p.send_signal(number)
        time.sleep(pause)
    need(within(120, lambda: lines("end")), "the jobs do not end")
    twice, lost = len(lines("job")) - 40, 100 - len(lines("event"))
    finding = f"{twice} of 40 finished jobs ran again, and {lost} of 100 events were lost with no error"
    expect(not twice and not lost, finding)
    return finding


check(story)
