#!/usr/bin/env python3
"""go_client_hold.py's second story, with MGET or MSET over two hash tags in place of GET.

Three Go clients have a Hold of 2 minutes, and leave it to each call's context to end the call. One shard loses its majority.
Each client makes 2,000 calls a second for 40 s that need it, and all time out after 20 ms.

Right: 10 s after the last has returned, healthy shards serve each client.
Control: all three use GET.
Needs `go`, and SPOTKV_SOURCE naming a checkout, whose client the helper is built with. Nothing is written there.
"""
import sys

sys.dont_write_bytecode = True
from lib import *


def story():
    need(source := os.environ.get("SPOTKV_SOURCE"), "SPOTKV_SOURCE must name a checkout")
    fleet, client = small_cluster(32, nodes=9)
    helper, own = fleet.path("helper"), os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "testdata", "go_client_hold_across_tags.go")
    with open(fleet.path("overlay.json"), "w") as overlay:
        json.dump({"Replace": {os.path.join(os.path.realpath(source), "holdcheck", "main.go"): own}}, overlay)
    system("go", "build", "-C", os.path.realpath(source), "-overlay", overlay.name, "-o", helper, "./holdcheck")
    lost = set(fleet.voters("lost")[:3])
    sound = (k for k in map("cart:{}".format, range(200)) if len(lost & set(fleet.voters(k))) <= 1)
    key, other = next(sound, None), next(sound, None)
    need(other, "no other shard")
    seeds = fleet.addresses(set(fleet.awake()) - lost)
    programs = []
    for kind in ["get"] * 3 if CONTROL else ["get", "mget", "mset"]:
        p = subprocess.Popen([helper, seeds, kind, key, "lost", other, "2m"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        need(p.stdout.readline().strip() == "ready", "the helper failed")
        programs.append((kind, p))
    fleet.kill(*lost)
    for _, p in programs:
        p.stdin.close()
    said = [(kind, p.stdout.read().strip()) for kind, p in programs]
    need(all(s for _, s in said) and client.insist("SET", key, "tea") == "OK" and isinstance(client("GET", "lost"), Err), "the shards are not as planned")
    finding = "; ".join(f"after {kind}: {s}" for kind, s in said)
    expect(all(s == "ok" for _, s in said), "with no call under way, shards that a gateway can use give, " + finding)
    return finding


check(story)
