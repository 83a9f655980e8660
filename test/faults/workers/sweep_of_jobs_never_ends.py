"""A script clears 1,000 finished jobs, as Bull's clean() does. Each job has three keys that are not declared. There is no fault and no other client.

No key's name lies more than three reads deep, and all of them hold about 50 kB. So the script is far within 128 steps and 12 MiB.
Right: it runs. Wrong: each of three tries gets a retryable error, or that of the 128 steps.
CONTROL=1 has 500 jobs. JOBS sets another number.
"""
from lib import *

SCRIPT = """
local ids = redis.call('ZRANGE', KEYS[1], 0, -1)
for _, id in ipairs(ids) do
  local job = 'job:' .. id
  if redis.call('EXISTS', job .. ':lock') == 0 then
    local ended = redis.call('HGET', job, 'finishedOn')
    if not ended or ended < '9' then
      redis.call('ZREM', KEYS[1], id)
      redis.call('DEL', job)
      redis.call('DEL', job .. ':logs')
    end
  end
end
return #ids"""


def story():
    jobs = int(os.environ.get("JOBS", 500 if CONTROL else 1000))
    _, client = small_cluster(256)
    for i in range(jobs):
        need(client.insist("HSET", f"job:{i}", "finishedOn", 1) == 1 and client.insist("ZADD", "done", i, i) == 1, "a job was not saved")
    for _ in range(3):
        began = time.monotonic()
        if (reply := client("EVAL", SCRIPT, 1, "done")) == jobs:
            return f"{jobs} jobs were cleared in {time.monotonic() - began:.2f} s"
        time.sleep(2)
    raise Wrong(f"three tries on {jobs} jobs failed: {reply}")


check(story)
