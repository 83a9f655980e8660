#!/usr/bin/env python3
"""A client closes a cart and saves an order, of different tags, in each MULTI, twenty times a second. Just after a reply, the five
machines of the carts' shard die at once, and the gateway with them. The operator runs `recover --accept-data-loss`.

Right: docs/guarantees.md lets that lose "saved writes of the shards that it names, and so one shard's part of a transaction".
So a shard that it does not name has every confirmed order. CONTROL=1 brings the five machines back instead.
"""
import itertools
import re
from lib import *


def play():
    with Fleet(memory_mb=128) as fleet:
        fleet.spot(range(12))
        fleet.found(12, "--no-standbys")
        client = fleet.gateway()
        shard = {key: fleet.locate(key)["shard"] for key in fleet.key_of_each_shard(12)}
        first, *others = shard
        doomed, confirmed = fleet.voters(first), {}
        others = [key for key in others if len(set(fleet.voters(key)) & set(doomed)) < 3]

        for i, other in zip(range(20), itertools.cycle(others)):
            time.sleep(0.05)
            order = f"{{{other}}}order:{i}"
            need(client.pipeline([("MULTI",), ("SET", f"{{{first}}}cart:{i}", "closed"), ("SET", order, "paid"), ("EXEC",)])[-1] == ["OK", "OK"], "a write failed")
            confirmed[order] = shard[other]
        fleet.kill(*doomed, "gateway")
        time.sleep(3)
        named = set()
        if CONTROL:
            for name in doomed:
                fleet.restart(name)
        else:
            need((done := fleet.command("recover", "--all-silent", "--accept-data-loss")).returncode == 0, done.stderr)
            excuses = "Rebuild|Recreate" if os.environ.get("ONLY_LOST") else "Rebuild|Recreate|Release"
            named = {int(n) for n in re.findall(rf"(?:{excuses}) shard (\d+)", done.stdout)}
            say(*re.findall("Release.*", done.stdout))
        need(within(60, fleet.healthy), fleet.health())
        client = client if fleet.running("gateway") else fleet.gateway()
        found = {key: client.insist("GET", key) for key in confirmed if confirmed[key] not in named}
        need(found and not any(isinstance(value, Err) for value in found.values()), "a read failed")
        lost = [f"{key} of shard {confirmed[key]}" for key, value in found.items() if value is None]
        expect(not lost, f"recover named only shards {sorted(named)}, yet the confirmed {', '.join(lost)} is gone")
        say(f"{len(found)} orders are there")


def story():
    for _ in range(5):
        play()
    return "no shard that recover did not name has lost a write"


check(story)
