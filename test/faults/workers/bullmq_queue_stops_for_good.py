"""A BullMQ queue at its defaults, without a tag. 1,000 jobs of 14 kB fall due while its worker is away for a moment. There is no fault.

Right: a worker then runs them, and a later small job too. Wrong: every fetch fails on a limit, so no job ever runs again.
CONTROL=1 gives the jobs 1 kB each. It needs `node`, and NODE_PATH with bullmq 6.9.14 and ioredis 6.2.0.
"""
from lib import *

PROGRAM = """
const { Queue, Worker } = require("bullmq"), connection = { host: "127.0.0.1", port: +process.argv[1] };
const sleep = ms => new Promise(wake => setTimeout(wake, ms)), queue = new Queue("receipts", { connection });
(async () => {
  for (let i = 0; i < 10; i++) await queue.addBulk(Array(100).fill({ name: "receipt", data: { html: "x".repeat(+process.argv[2]) }, opts: { delay: 500 } }));
  await queue.add("small", {});
  await sleep(1000);
  let ran = 0, error = "";
  new Worker("receipts", async () => { ran++; }, { connection, concurrency: 10 }).on("error", e => { error = e.message; });
  for (let i = 0; i < 300 && ran < 1001; i++) await sleep(100);
  console.log(JSON.stringify({ ran, error }));
  process.exit();
})();
"""


def story():
    _, client = small_cluster(int(os.environ.get("SHARDS", 64)))
    done = subprocess.run(["node", "-e", PROGRAM, str(client.port), "1000" if CONTROL else "14000"], capture_output=True, text=True, timeout=120)
    need(done.returncode == 0, done.stderr[-300:])
    result = json.loads(done.stdout)
    expect(result["ran"] == 1001, f"{result['ran']} of 1,001 jobs ran in 30 s: {result['error']}")
    return "all 1,001 jobs ran"


check(story)
