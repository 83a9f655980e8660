#!/usr/bin/env python3
"""Two founded cells' running times are an hour apart. Sessions are saved for two hours, and jobs are delivered from streams.
The cell that is behind loses three of its five machines with notice, so the cells tie their clocks.

Right: TTL, HTTL and XPENDING's idle time go on as before, and TIME in scripts is the date.
Control: no machine is reclaimed."""
from parted import *


def story():
    m, behind, _ = parted_cells()
    c, keys, began = m.client(), ["{t%d}" % i for i in range(40)], time.time()
    for k in keys:
        for words in (("SET", k, "cart", "EX", 7200), ("HSET", k + "h", "f", "v"), ("HEXPIRE", k + "h", 7200, "FIELDS", 1, "f"), ("XADD", k + "s", "*", "a", "b"),
                      ("XGROUP", "CREATE", k + "s", "g", 0), ("XREADGROUP", "GROUP", "g", "w", "STREAMS", k + "s", ">")):
            need(not isinstance(reply := c.insist(*words), Err), f"{words[0]} gave {reply}")
    if not CONTROL:
        m.reclaim(behind[:3], 12)
    time.sleep(18)
    clock = "return redis.call('TIME')[1]"
    errors = {
        "TTL": lambda k: c.insist("TTL", k) - (7200 - time.time() + began),
        "HTTL": lambda k: c.insist("HTTL", k + "h", "FIELDS", 1, "f")[0] - (7200 - time.time() + began),
        "XPENDING's idle time": lambda k: c.insist("XPENDING", k + "s", "g", "-", "+", 1)[0][2] / 1000 - (time.time() - began),
        "TIME in EVAL_RO": lambda k: int(c.insist("EVAL_RO", clock, 1, k)) - time.time(),
        "TIME in EVAL": lambda k: int(c.insist("EVAL", "redis.call('INCR', KEYS[1]) " + clock, 1, k + "n")) - time.time(),
    }
    off = {name: [e for k in keys if abs(e := error(k)) > 10] for name, error in errors.items()}
    expect(not any(off.values()), "; ".join(f"{name} is off by {e[0]:.0f} s for {len(e)} of {len(keys)} keys" for name, e in off.items() if e))
    return "every read gave the right time"


check(story, private=True)
