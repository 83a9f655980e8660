"""One process queues jobs and polls for them on one ioredis connection, at its defaults: LPUSH and RPOP of `emails:N`. Four of six nodes pause for 4 s, three times.
No connection breaks, and no command has a timeout.

Right: every job whose LPUSH was confirmed is returned by an RPOP, or is still in its list, since a pop is patient on any key.
CONTROL=1 gives the pops connections of their own. VALKEY=1 pauses one Valkey instead. It needs `node` and ioredis.
"""
import lib
from lib import *
from valkeys import Valkey

PROGRAM = """
const Redis = require("ioredis"), port = +process.argv[1], sleep = (ms) => new Promise((r) => setTimeout(r, ms));
const confirmed = new Set(), taken = new Set(), errors = [];
let over = false;
async function play(queue) {
  const redis = new Redis(port), popper = process.argv[2] ? new Redis(port) : redis;
  for (let n = 0; !over; await sleep(5)) {
    const jobs = [`${queue}/${n++}`, `${queue}/${n++}`];
    await Promise.all([
      redis.lpush(queue, ...jobs).then(() => jobs.forEach((job) => confirmed.add(job)), () => {}),
      popper.rpop(queue).then((job) => taken.add(job), (e) => errors.push(e.message)),
    ]);
  }
  for (const job of await redis.lrange(queue, 0, -1)) taken.add(job);
}
process.stdin.on("end", () => { over = true; }).resume();
Promise.all([...Array(12).keys()].map((i) => play(`emails:${i}`))).then(() => {
  console.log(JSON.stringify([confirmed.size, [...confirmed].filter((job) => !taken.has(job)), errors]));
  process.exit(0);
});
"""


def story():
    if os.environ.get("VALKEY"):
        client = Valkey()
        stalled = [client.process]
    else:
        fleet, client = small_cluster(4)
        stalled = [fleet.processes[name] for name in ("n1", "n2", "n3", "n4")]
    app = subprocess.Popen(["node", "-e", PROGRAM, str(client.port), "apart" if CONTROL else ""], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    app.ends_by = signal.SIGKILL
    lib._processes.append(app)
    for which in (signal.SIGSTOP, signal.SIGCONT) * 3:
        time.sleep(4)
        for process in stalled:
            process.send_signal(which)
    time.sleep(4)
    confirmed, lost, errors = json.loads(app.communicate(timeout=40)[0])
    finding = f"{len(lost)} of {confirmed} confirmed jobs are gone, and RPOP got {len(errors)} errors {errors[:1]}"
    expect(not lost, finding)
    return finding


check(story)
