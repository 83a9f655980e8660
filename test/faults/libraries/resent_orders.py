#!/usr/bin/env python3
"""ioredis, at its defaults, places orders through a balancer, while its two gateways are killed in turn, 12 times.

Each of 24 clients sends its orders one after another, and each order adds one to the client's counters. ioredis sends again
whatever it has no reply to, and the client does so after an error. Orders are commands, scripts and MULTIs, on one tag and on several.
Four more clients send the same INCR without a token, to show that the story does make writes apply twice.

Right: the reply to a client's nth order is n, and so are its counters at the end.
Control: no gateway is killed. Needs `node` on PATH, and NODE_PATH naming a node_modules with ioredis (as in test/clients/node).
"""
import sys

sys.dont_write_bytecode = True
from lib import *

PROGRAM = """
const net = require("net"), Redis = require("ioredis"), [port, ...gateways] = process.argv.slice(1).map(Number);
let turn = 0, stopping = false;
process.stdin.on("end", () => stopping = true).resume();
net.createServer(client => {
  const gateway = net.connect(gateways[turn++ % gateways.length], "127.0.0.1");
  for (const [from, to] of [[client, gateway], [gateway, client]]) from.setNoDelay().on("error", () => {}).on("close", () => to.destroy()).pipe(to);
}).listen(port, "127.0.0.1");

const script = "local all = {} for i, key in ipairs(KEYS) do all[i] = redis.call('INCR', key) end return all";
const multi = async (kv, token, keys) => (await kv.multi([["call", "ONCE", token], ...keys.map(key => ["incr", key])]).exec()).slice(1).map(([, n]) => n);
const evaluate = (kv, token, keys) => kv.call("ONCE", token, "EVAL", script, keys.length, ...keys);
const kinds = [
  [i => [`n${i}`], async (kv, token, keys) => [await kv.call("ONCE", token, "INCR", keys[0])]],
  [i => [`n${i}`], async (kv, token, keys) => [await kv.call("ONCE", token, "EX", 600, "INCR", keys[0])]],
  [i => [`{${i}}a`, `{${i}}b`], evaluate], [i => [`a${i}`, `b${i}`, `c${i}`], evaluate],
  [i => [`{${i}}a`, `{${i}}b`], multi], [i => [`a${i}`, `b${i}`, `c${i}`], multi],
];
const plain = [i => [`n${i}`], async (kv, _, keys) => [await kv.incr(keys[0])]];
Promise.all(Array.from({ length: 28 }, async (_, i) => {
  const kv = new Redis({ port, host: "127.0.0.1" }), [keysOf, place] = i < 24 ? kinds[i % kinds.length] : plain, keys = keysOf(i);
  kv.on("error", () => {});
  let orders = 0, wrong = null;
  while (!stopping) {
    orders++;
    let counts;
    while (!(counts = await place(kv, `order-${orders}`, keys).catch(() => null))) await new Promise(wake => setTimeout(wake, 50));
    if (counts.some(n => n !== orders)) wrong ??= `order ${orders} got ${counts}`;
  }
  console.log(JSON.stringify({ token: i < 24, keys, orders, wrong }));
})).then(() => process.exit());
"""


def story():
    need(subprocess.run(["node", "-e", "require('ioredis')"], capture_output=True).returncode == 0, "NODE_PATH must have ioredis")
    fleet, client = small_cluster(8)
    need(within(30, lambda: client("ONCE", "first", "SET", "k", "v") == "OK"), "the cluster takes no token")
    ports = {"first": free_port(), "second": free_port()}

    def start(name):
        fleet.start(name, "gateway", "--listen", f"127.0.0.1:{ports[name]}", "--seed", fleet.addresses(fleet.awake()))
        need(within(10, lambda: Client(ports[name])("PING") == "PONG", pause=0.05), f"{name} did not start")

    start("first"), start("second")
    application = subprocess.Popen(["node", "-e", PROGRAM, *map(str, [free_port(), *ports.values()])], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        for turn in range(12):
            time.sleep(1.5)
            if not CONTROL:
                fleet.kill(name := list(ports)[turn % 2])
                start(name)
        clients = [json.loads(line) for line in application.communicate("", timeout=60)[0].splitlines()]
    finally:
        application.kill()
    need(len(clients) == 28 and all(c["orders"] > 10 for c in clients), f"the application placed too few orders: {clients}")
    twice = 0
    for c in clients:
        counts = [int(n) for n in client.insist("MGET", *c["keys"])]
        if c["token"]:
            expect(not c["wrong"], f"on {c['keys']}, {c['wrong']}")
            expect(set(counts) == {c["orders"]}, f"{c['orders']} orders left {c['keys']} at {counts}")
        else:
            twice += counts[0] - c["orders"]
    need(CONTROL or twice, "no write without a token applied twice")
    return f"{sum(c['orders'] for c in clients if c['token'])} orders with a token each applied once, while {twice} without one applied twice"


check(story)
