#!/usr/bin/env python3
"""Sixteen ioredis clients run transactions, while two gateways are restarted in turn with SIGTERM, up to 12 times.

| Case | Gateways | Clients | Right |
| open MULTI | each other's --successor | defaults. multi({pipeline: false}), INCR a, INCR b, exec() | a equals b |
| pinned | the first has the second as --successor. It comes back, and the second is then stopped for good | defaults, and the first's address | they are served again |
| WATCH | no --successor | the manual's autoResendUnfulfilledCommands: false. WATCH, GET, 20 ms of work, MULTI, SET, EXEC | no two confirmed transactions started from the same value |

Transactions go through the manual's function for ioredis. Errors are allowed. Control: `pinned` has no --successor, and the others no restart.
Needs `node` on PATH, and NODE_PATH naming a node_modules with ioredis (6.2.0, as in test/clients/node). CASES picks some.
"""
import collections
import pathlib
import re
import sys

sys.dont_write_bytecode = True
from lib import *

MANUAL = (pathlib.Path(__file__).resolve().parents[3] / "docs/clients.md").read_text()
SAFE = re.search(r"```js\n(async function transaction.*?)```", MANUAL, re.S)[1]
PLAIN = "async function transaction(kv, body, key) { await kv.watch(key); if (!await body(kv)) throw new Error('conflict') }"
PROGRAM = (PLAIN if os.environ.get("PLAIN") else SAFE) + """
process.stdin.on("end", () => process.exit()).resume();
const Redis = require("ioredis"), [port, kind] = process.argv.slice(1), sleep = ms => new Promise(wake => setTimeout(wake, ms));
const work = {
  async multi(kv, i) {
    const replies = await transaction(kv, async own => {
      await own.multi({ pipeline: false });
      await own.incr(`{${i}}a`);
      await own.incr(`{${i}}b`);
      return own.exec();
    });
    return replies.map(([, n]) => n);
  },
  async watch(kv, i) {
    let value;
    await transaction(kv, async own => {
      value = Number(await own.get("stock" + i % 8)) + 1;
      await sleep(20);
      return own.multi().set("stock" + i % 8, value).exec();
    }, "stock" + i % 8);
    return `${i % 8}:${value}`;
  },
  incr: (kv, i) => kv.incr("n" + i),
};
for (let i = 0; i < 16; i++) (async () => {
  const kv = new Redis({ port: +port, host: "127.0.0.1", ...(process.argv[3] ? { autoResendUnfulfilledCommands: false } : {}) });
  kv.on("error", () => {});
  for (;;) {
    try {
      const value = await work[kind](kv, i);
      if (value) console.log(JSON.stringify({ i, value }));
    } catch (e) {
      console.log(JSON.stringify({ i, error: e.message }));
      await sleep(100);
    }
  }
})();
"""


def play(kind, *words, successors):
    fleet, client = small_cluster(4)
    ports = {"first": free_port(), "second": free_port()}

    def start(name):
        other = ports["second" if name == "first" else "first"]
        fleet.start(name, "gateway", "--listen", f"127.0.0.1:{ports[name]}", "--seed", fleet.addresses(fleet.awake()),
                    *(["--successor", f"127.0.0.1:{other}"] if name in successors and not CONTROL else []))
        need(within(10, lambda: Client(ports[name])("PING") == "PONG", pause=0.05), f"{name} did not start")

    def stop(name):
        fleet.send(signal.SIGTERM, name)
        need(within(20, lambda: not fleet.running(name), pause=0.05), f"{name} did not stop")

    def served(seconds=20, calls=100):
        seen = len(lines)
        return within(seconds, lambda: sum("value" in line for line in lines[seen:]) >= calls, pause=0.05)

    start("first"), start("second")
    need(subprocess.run(["node", "-e", "require('ioredis')"], capture_output=True).returncode == 0, "NODE_PATH must have ioredis")
    process, lines = subprocess.Popen(["node", "-e", PROGRAM, str(ports["first"]), kind, *words], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True), []
    threading.Thread(target=lambda: [lines.append(json.loads(line)) for line in process.stdout], daemon=True).start()
    need(served(), "the application does not run")
    fleet.processes["application"], process.ends_by = process, signal.SIGKILL
    return fleet, client, start, stop, served, lines


def open_multi():
    fleet, client, start, stop, served, lines = play("multi", successors=("first", "second"))
    with fleet:
        for stops in range(1, 13):
            if not CONTROL:
                stop(name := "first" if stops % 2 else "second"), start(name)
            need(served(), f"the application stopped: {lines[-1]}")
            torn = {i: pair for i in range(16) if len(set(pair := client("MGET", f"{{{i}}}a", f"{{{i}}}b"))) > 1}
            expect(not torn, f"after restart {stops}, {len(torn)} of 16 clients had half a transaction applied: {str(torn):.100}")
        return "whole through 12 restarts"


def pinned():
    fleet, _, start, stop, served, lines = play("incr", successors=("first",))
    with fleet:
        stop("first"), start("first")
        need(served(), "the application did not move")
        time.sleep(10)
        stop("second")
        time.sleep(1)
        expect(served(40), f"40 s after the successor stopped no call is served, though the clients' own gateway runs: {lines[-1]}")
        return "served by their own gateway"


def watch():
    fleet, _, start, stop, served, lines = play("watch", "manual", successors=())
    with fleet:
        for stops in range(1, 4):
            if not CONTROL:
                stop("first"), start("first")
            need(served(), f"the application stopped: {lines[-1]}")
            counts = collections.Counter(line["value"] for line in list(lines) if "value" in line)
            twice = [value for value, n in counts.items() if n > 1]
            expect(not twice, f"after restart {stops}, with {sum('error' in line for line in lines)} errors, confirmed transactions had overwritten others: {twice}")
        return f"all {len(counts)} started from different values"


CASES = {"open MULTI": open_multi, "pinned": pinned, "WATCH": watch}
check(lambda: every_case({name: CASES[name] for name in os.environ.get("CASES", ",".join(CASES)).split(",")}))
