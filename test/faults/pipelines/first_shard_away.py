#!/usr/bin/env python3
"""Deep pipelines and single commands share keys, none of which is in shard 0, where a central order of pipelines would lie. Three of its voters are then frozen.

Right: a shard needs only its own majority (docs/guarantees.md). So from 5 s after that no command fails or takes 2 s.
The control freezes another shard's voters, and leaves that shard's keys out.
"""
from lib import *


def story():
    fleet = Fleet()
    fleet.spot(range(12))
    fleet.found(24, "--no-standbys")
    port = fleet.gateway().port
    other = free_port()
    fleet.start("other", "gateway", "--listen", f"127.0.0.1:{other}", "--seed", fleet.seeds)
    time.sleep(5)
    places = {key: fleet.locate(key) for key in (f"key{i}" for i in range(150))}
    away = next((p["voters"] for p in places.values() if p["shard"] == int(CONTROL)), None)
    need(away, "no key is in that shard")
    spared = lambda frozen: [key for key, p in places.items() if len(set(p["voters"]) & set(frozen)) < 3]
    frozen = max((random.sample(away, 3) for _ in range(50)), key=lambda three: len({places[key]["shard"] for key in spared(three)}))
    keys, calls, over = spared(frozen)[:30], [], threading.Event()
    need(len({places[key]["shard"] for key in keys}) > 4, "too few shards keep their majorities")

    def work(client, depth):
        while not over.wait(0.02):
            began, replies = time.monotonic(), client.pipeline([(random.choice(("INCR", "GET")), random.choice(keys)) for _ in range(depth)])
            calls.append((began, time.monotonic() - began, depth, [reply for reply in replies if isinstance(reply, Err)]))
    threads = [threading.Thread(target=work, args=(Client(p), depth), daemon=True) for p in (port, other) for depth in (1, 1, 40, 40)]
    for thread in threads:
        thread.start()
    time.sleep(3)
    fleet.freeze(*frozen)
    since = time.monotonic()
    time.sleep(35)
    over.set()
    for thread in threads:
        thread.join()
    for began, took, depth, errors in calls:
        if took > 0.5 or errors:
            say(f"{began - since:5.1f} s: {depth} commands took {took:.1f} s. {len(errors)} failed: {errors[:1]}")
    late = [call for call in calls if call[0] > since + 5]
    errors, longest = [error for call in late for error in call[3]], max(call[1] for call in late)
    expect(not errors and longest < 2, f"{len(errors)} commands on other shards failed, such as {errors[:1]}, and the longest call took {longest:.1f} s")
    return f"no command on another shard failed, and the longest call took {longest:.1f} s"


check(story)
