"""Three of nine nodes are lost, so a few of 64 shards are down. A web server has one ioredis connection at its defaults, and sends 300 GETs and SETs a second on carts.
One command in fifty is a SET on a shard that is down. The first 6 s are not judged.

Right: the commands on shards that serve succeed, and their median is under 0.5 s.
CONTROL=1 sends nothing to the shards that are down. It needs `node` and ioredis.
"""
import collections
import itertools
import lib
from lib import *

PROGRAM = """
const Redis = require("ioredis"), [port, good, bad] = JSON.parse(process.argv[1]), redis = new Redis(port), calls = [], all = [];
const pick = (keys) => keys[Math.floor(Math.random() * keys.length)], began = Date.now();
let n = 0;
const timer = setInterval(() => {
  for (const at = Date.now(); n < (at - began) * 0.3; n++) {
    const note = (error) => at - began > 6000 && calls.push([Date.now() - at, error]);
    if (n % 50 == 0 && bad.length) redis.set(pick(bad), n).catch(() => {});
    else all.push((n % 2 ? redis.set(pick(good), n) : redis.get(pick(good))).then(() => note(""), (e) => note(e.message)));
  }
  if (Date.now() - began < 20000) return;
  clearInterval(timer);
  Promise.all(all).then(() => process.stdout.write(JSON.stringify(calls), () => process.exit(0)));
}, 5);
"""


def story():
    lib._environment["GOMAXPROCS"] = "2"
    fleet, client = small_cluster(64, nodes=9)
    keys = [f"cart:{i}" for i in range(2000)]
    fleet.kill(*fleet.voters(keys[0])[:3])
    time.sleep(4)
    served, pending = {}, list(keys)

    def probe():
        own = Client(client.port)
        while pending and (key := pending.pop()):
            served[key] = own("SET", key, 0) == "OK"
    threads = [threading.Thread(target=probe) for _ in range(150)]
    for t in threads:
        t.start()
    for t in threads:
        t.join()
    good, bad = [k for k in keys if served[k]], [k for k in keys if not served[k]]
    need(good and bad, "no shard is down, or all are")
    out = subprocess.run(["node", "-e", PROGRAM, json.dumps([client.port, good, [] if CONTROL else bad])], capture_output=True, timeout=120)
    calls = sorted(json.loads(out.stdout))
    errors, median = collections.Counter(error for _, error in calls if error), calls[len(calls) // 2][0]
    finding = f"on shards that serve, {errors.total()} of {len(calls)} commands failed {errors.most_common(2)}. The median took {median} ms, and the longest {calls[-1][0]}"
    expect(not errors and median < 500, finding)
    return finding


check(story)
