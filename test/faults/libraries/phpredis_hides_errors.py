#!/usr/bin/env python3
"""phpredis (Debian's php-redis) is used as its README shows, while a shard is away for 6 s.

Right: each call gives the right answer or throws.
Control: no node is paused. READS=1 leaves out the case that writes, whose error the library hides.
"""
from lib import *

CONNECT = "$r = new Redis(); $r->connect('127.0.0.1', %d); try { %s } catch (RedisException $e) { echo 'threw'; }"
CASES = {  # each prints "right" if it is
    "a SCAN loop": "$r->setOption(Redis::OPT_SCAN, Redis::SCAN_RETRY); $it = null; $n = 0; while ($keys = $r->scan($it)) $n += count($keys); echo $n == 2 ? 'right' : \"ended after $n keys\";",
    "an HSCAN loop": "$it = null; $n = 0; while ($f = $r->hScan('cart', $it)) $n += count($f); echo $n == 1 ? 'right' : \"ended after $n fields\";",
    "hGetAll": "$cart = $r->hGetAll('cart'); echo $cart ? 'right' : 'gave ' . var_export($cart, true);",
    "MULTI in a pipeline": "$v = $r->pipeline()->multi()->incr('n')->exec()->exec(); echo $v[0] ? 'right' : 'gave ' . json_encode($v) . ' and last error ' . json_encode($r->getLastError());",
}


def story():
    need(shutil.which("php"), "php and php-redis are needed")
    fleet, client = small_cluster(1, nodes=5)
    need(client("HSET", "cart", "tea", 2) == 1 and client("SET", "n", 0) == "OK", "filling failed")
    away = [] if CONTROL else fleet.voters("cart")[2:]
    fleet.freeze(*away)
    commands = {name: ["-r", CONNECT % (client.port, code)] for name, code in CASES.items() if not (os.environ.get("READS") and "MULTI" in name)}
    running = {name: subprocess.Popen(["php", *words], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) for name, words in commands.items()}
    time.sleep(6)
    fleet.wake(*away)
    printed = {name: p.communicate()[0] for name, p in running.items()}
    wrong = [f"{name} {text}" for name, text in printed.items() if text not in ("right", "threw")]
    expect(not wrong, "; ".join(wrong) + f"; n is now {client.insist('GET', 'n')}")
    return str(printed)


check(story)
