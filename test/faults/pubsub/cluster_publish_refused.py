"""redis-py's RedisCluster, at its defaults, on a gateway's cluster port. There is no fault.

Right: publish() works, as it does on Valkey in cluster mode. Wrong: the library cannot find the command's key, and sends nothing.
CONTROL=1 uses Valkey (`valkey-server` on PATH). It needs redis-py.
"""
import redis

import lib
from lib import *


def story():
    port, other = free_port(), free_port()
    if CONTROL:
        p = subprocess.Popen(["valkey-server", "--bind", "127.0.0.1", "--port", str(port), "--cluster-enabled", "yes", "--cluster-port", str(other),
                              "--cluster-announce-ip", "127.0.0.1", "--save", ""], cwd=lib._root, stdout=subprocess.DEVNULL)
        p.ends_by = signal.SIGKILL
        lib._processes.append(p)
        Client(port).insist("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
    else:
        fleet, _ = small_cluster(4)
        fleet.start("g", "gateway", "--listen", f"127.0.0.1:{other}", "--cluster-listen", f"127.0.0.1:{port}", "--seed", fleet.addresses(fleet.awake()))
    need(Client(port).insist("SET", "x", 1) == "OK", "the server does not serve")
    kv = redis.RedisCluster(host="127.0.0.1", port=port)
    try:
        return f"publish() counted {kv.publish('orders', 'paid')} subscribers"
    except redis.exceptions.RedisClusterException as e:
        raise Wrong(f"publish() raised: {e.args[0]}")


check(story)
