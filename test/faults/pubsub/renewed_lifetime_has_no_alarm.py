#!/usr/bin/env python3
"""Sessions with sliding lifetimes exist when expiry events are turned on. Each is then written again, three times, with a new lifetime.

Those lifetimes are set after `x` was turned on. The shard has 300,000 other keys, so its sweep takes a while.
Right: each session's `expired` event comes within 3 s of its end.
Control: the sessions do not exist before the events are turned on.
"""
from lib import *

SESSIONS, LIFE, PATIENCE = [f"session:{i}" for i in range(100)], 8, 30


def story():
    fleet, client = small_cluster(1, founding=("--split-mb", 0))
    fill = "for i = 1, 5000 do redis.call('SET', KEYS[1] .. i, 'some value', 'EX', 86400) end return 1"
    for i in range(60):
        need(client.insist("EVAL", fill, 1, f"{{other{i}}}") == 1, "the shard cannot be filled")

    def renew():
        need(set(client.pipeline([("SET", key, "x", "EX", LIFE) for key in SESSIONS])) == {"OK"}, "SET failed")
        return time.monotonic() + LIFE
    if not CONTROL:
        renew()
    need(client("CONFIG", "SET", "notify-keyspace-events", "Ex") == "OK", "events cannot be turned on")
    listener, heard = Client(client.port, timeout=200), {}
    need(listener("SUBSCRIBE", "__keyevent@0__:expired")[2] == 1, "SUBSCRIBE failed")

    def listen():
        try:
            while True:
                key = listener._read()[2]
                heard[key] = time.monotonic()
        except OSError:
            pass
    threading.Thread(target=listen, daemon=True).start()
    for _ in range(3):
        time.sleep(LIFE / 2)
        end = renew()
    within(LIFE + PATIENCE, lambda: len(heard) == len(SESSIONS))
    late = len(SESSIONS) - sum(at - end < 3 for at in heard.values())
    expect(not late, f"{late} of {len(SESSIONS)} lifetimes that were set 12 s after `x` was turned on had no event within 3 s of their end, "
           f"and {len(SESSIONS) - len(heard)} had none after {PATIENCE} s")
    return f"every expiry was told within {max(heard.values()) - end:.1f} s"


check(story)
