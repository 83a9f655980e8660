#!/usr/bin/env python3
"""A Go client has a long Hold, and leaves it to each call's context to end the call.

| Case | Right |
| Hold is the longest Duration | a healthy cluster serves it, or Dial refuses the value |
| Hold is 2 minutes. One shard loses its majority, and 70,000 reads of it time out after 20 ms each | 10 s after the last has returned, a healthy shard serves the client |

Control: the default Hold in the first case, and writes in place of the reads in the second.
Needs `go`, and SPOTKV_SOURCE naming a checkout, whose client go_client_hold.go is built with. Nothing is written there.
"""
import sys

sys.dont_write_bytecode = True
from lib import *


def story():
    need(source := os.environ.get("SPOTKV_SOURCE"), "SPOTKV_SOURCE must name a checkout")
    fleet, client = small_cluster(32, nodes=9)
    helper, own = fleet.path("helper"), os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "testdata", "go_client_hold.go")
    with open(fleet.path("overlay.json"), "w") as overlay:
        json.dump({"Replace": {os.path.join(os.path.realpath(source), "holdcheck", "main.go"): own}}, overlay)
    system("go", "build", "-C", os.path.realpath(source), "-overlay", overlay.name, "-o", helper, "./holdcheck")
    seeds = fleet.addresses(fleet.awake())

    def longest():
        said = subprocess.run([helper, seeds, "default" if CONTROL else "longest", "cart:7"], capture_output=True, text=True).stdout.strip()
        need(said, "the helper failed")
        expect(said.startswith("ok"), said)
        return said

    def ended_reads():
        lost = set(fleet.voters("lost")[:3])
        need(key := next((k for k in map("cart:{}".format, range(100)) if len(lost & set(fleet.voters(k))) <= 1), None), "no other shard")
        program = subprocess.Popen([helper, seeds, "writes" if CONTROL else "reads", key, "lost"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        need(program.stdout.readline().strip() == "ready", "the helper failed")
        fleet.kill(*lost)
        said = program.communicate("\n")[0].strip()
        need(said and client.insist("SET", key, "tea") == "OK" and isinstance(client("GET", "lost"), Err), "the shards are not as planned")
        expect(said == "ok", f"with no call under way, a shard that a gateway can use gives: {said}")
        return said

    return every_case({"the longest Hold": longest, "reads whose contexts ended": ended_reads})


check(story)
