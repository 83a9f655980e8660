#!/usr/bin/env python3
"""Libraries at their defaults lose their server, or get an error from it. Each does so with a gateway, and with Valkey.

ioredis: the server is killed and started again between a WATCH and its transaction. Django: it is killed before a session is read.
redis-py: it is stopped for good, beside another. phpredis: the EXEC of a MULTI in a pipeline gets an error.

Right: each library does the same on both. CONTROL=1 leaves the faults out.
It needs valkey-server, php with php-redis, Django, redis-py, and node with ioredis."""
import lib
from django_blank_cart import APP as DJANGO
from lib import *

IOREDIS = """
const Redis = require("ioredis"), connect = () => new Redis(+process.argv[1], "127.0.0.1").on("error", () => {}), kv = connect();
kv.set("stock", 1).then(() => kv.watch("stock")).then(() => console.log("saved"));
process.stdin.once("data", async () => {
  await connect().set("stock", 10);
  console.log(await kv.multi().set("stock", 2).exec() ? "the WATCH was lost" : "the WATCH held");
  process.exit();
});
"""
REDIS_PY = """
import redis, sys
kv = redis.Redis(host="127.0.0.1", port=int(sys.argv[1]))
kv.set("cart", "tea"), print("saved", flush=True), input()
try:
    print(kv.get("cart"))
except redis.ConnectionError:
    print("it finds no server")
"""
PHPREDIS = """
$r = new Redis(); $r->connect('127.0.0.1', (int)$argv[1]); $r->del('n'); echo "saved\\n"; fgets(STDIN);
$r->pipeline()->multi()->incr('n');
if (!getenv('CONTROL')) $r->rawCommand('INCR');
try { echo 'it gives ', json_encode($r->exec()->exec()); } catch (RedisException $e) { echo 'it throws'; }
"""


def story():
    fleet, other = small_cluster(1, nodes=5)
    seeds = fleet.addresses(fleet.awake())
    servers = (lambda port: [lib._binary, "gateway", "--listen", f"127.0.0.1:{port}", "--seed", seeds, "--successor", f"127.0.0.1:{other.port}"],
               lambda port: ["valkey-server", "--bind", "127.0.0.1", "--port", str(port), "--save", "", "--appendonly", "yes", "--appendfsync", "always"])

    def run(words, **pipes):
        process = subprocess.Popen(words, cwd=fleet.dir, text=True, stderr=subprocess.DEVNULL, **pipes)
        process.ends_by = signal.SIGKILL
        lib._processes.append(process)
        return process

    def outcome(server, program, stop, restart):
        def start():
            process = run(server(port), stdout=subprocess.DEVNULL)
            need(Client(port).insist("SET", "up", 1) == "OK", "the server does not serve")
            return process
        port = free_port()
        process, app = start(), run([*program, str(port)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        need(app.stdout.readline() == "saved\n", f"{program[0]} did not begin")
        if stop and not CONTROL:
            process.send_signal(stop)
            process.wait()
            if restart:
                start()
        said = app.communicate("\n", timeout=120)[0].strip().partition(" after ")[0]
        need(said, f"{program[0]} did not end")
        return said

    def same(*program, stop=None, restart=False):
        ours, theirs = (outcome(server, program, stop, restart) for server in servers)
        expect(ours == theirs, f"with a gateway '{ours}', and with Valkey '{theirs}'")
        return ours

    return every_case({
        "ioredis": lambda: same("node", "-e", IOREDIS, stop=signal.SIGKILL, restart=True),
        "Django's cart": lambda: same(sys.executable, "-c", DJANGO, stop=signal.SIGKILL),
        "redis-py": lambda: same(sys.executable, "-c", REDIS_PY, stop=signal.SIGTERM),
        "phpredis": lambda: same("php", "-r", PHPREDIS),
    })


check(story)
