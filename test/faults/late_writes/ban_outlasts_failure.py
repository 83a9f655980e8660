#!/usr/bin/env python3
"""An application shares one node-redis connection, at default settings, among many tasks, each of which waits for its reply
before its next write. Three of six nodes stall for 4 s, once.
There are 30,000 tasks, each a SET of 500 bytes on one of 1,000 keys, so the connection always has a backlog. A task that gets an error pauses for 0.1 s.

Right: from 15 s after the nodes are back, no write is refused for an earlier one's failure.
Control: no node stalls.
Needs `node` on PATH, and NODE_PATH naming a node_modules with the package redis.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

PROGRAM = """
process.stdin.on("end", () => process.exit()).resume();
const port = process.argv[1], tasks = 30000, keys = 1000, pause = 100;
const kv = require("redis").createClient({ url: `redis://127.0.0.1:${port}` });
kv.on("error", () => {});
const pick = () => "key:" + String(Math.floor(Math.random() * keys)).padStart(6, "0"), value = "x".repeat(500);
let ok = 0, behind = 0, other = 0, last = "";
setInterval(() => { console.log(JSON.stringify({ ok, behind, other, last })); ok = behind = other = 0; last = ""; }, 1000);
kv.connect().then(() => { for (let i = 0; i < tasks; i++) (async () => {
  for (;;) try {
    await kv.set(pick(), value);
    ok++;
  } catch (e) {
    /an earlier/.test(last = e.message) ? behind++ : other++;
    await new Promise(wake => setTimeout(wake, pause * (0.5 + Math.random())));
  }
})(); });
"""


def story():
    fleet, client = small_cluster(8)
    with fleet:
        time.sleep(3)
        program, lines = subprocess.Popen(["node", "-e", PROGRAM, str(client.port)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True), []
        threading.Thread(target=lambda: [lines.append(json.loads(line)) for line in program.stdout], daemon=True).start()
        try:
            need(within(15, lambda: len(lines) > 2 and lines[-1]["ok"]), f"the application does not run: {lines[-1:]}")
            if not CONTROL:
                fleet.freeze("n1", "n2", "n3")
                time.sleep(4)
                fleet.wake("n1", "n2", "n3")
            time.sleep(15)
            since = len(lines)
            time.sleep(15)
            need(client("SET", "key:000001", 1) == "OK", "another connection is not served")
        finally:
            program.kill()
        say("served/refused each second:", *(f"{l['ok']}/{l['behind'] + l['other']}" for l in lines))
        ok, behind = (sum(l[field] for l in lines[since:]) for field in ("ok", "behind"))
        expect(not behind, f"15 to 30 s after the stall, {behind} writes were refused and {ok} served; the last second had {lines[-1]}")
        return f"{ok} writes served, and none refused"


check(story)
