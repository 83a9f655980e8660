"""A BullMQ queue without a tag keeps finished jobs by age. 1,000 jobs of 14 kB have finished, and grow too old during a quiet time. There is no fault.

Right: a later small job, which may have three attempts, runs once and is completed.
CONTROL=1 gives the old jobs 1 kB each. It needs `node`, and NODE_PATH with bullmq 6.9.14 and ioredis 6.2.0.
"""
from lib import *

PROGRAM = """
const { Queue, Worker } = require("bullmq"), connection = { host: "127.0.0.1", port: +process.argv[1] };
const sleep = ms => new Promise(wake => setTimeout(wake, ms)), queue = new Queue("receipts", { connection });
(async () => {
  for (let i = 0; i < 20; i++) await queue.addBulk(Array(50).fill({ name: "receipt", data: { html: "x".repeat(+process.argv[2]) } }));
  const first = new Worker("receipts", async () => {}, { connection, concurrency: 10 });
  while (await queue.getCompletedCount() < 1000) await sleep(200);
  await first.close();
  await sleep(3000);
  let ran = 0;
  new Worker("receipts", async () => { ran++; }, { connection, removeOnComplete: { age: 2 } }).on("error", () => {});
  const job = await queue.add("charge", {}, { attempts: 3 });
  while (!["completed", "failed"].includes(await job.getState())) await sleep(200);
  console.log(JSON.stringify({ ran, state: await job.getState(), why: (await queue.getJob(job.id)).failedReason || "" }));
  process.exit();
})();
"""


def story():
    _, client = small_cluster(32)
    done = subprocess.run(["node", "-e", PROGRAM, str(client.port), "1000" if CONTROL else "14000"], capture_output=True, text=True, timeout=150)
    need(done.returncode == 0, done.stderr[-300:])
    result = json.loads(done.stdout)
    finding = f"a job that succeeded ran {result['ran']} times, and is {result['state']} {result['why']}"
    expect((result["ran"], result["state"]) == (1, "completed"), finding)
    return finding


check(story)
