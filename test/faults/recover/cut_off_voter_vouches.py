#!/usr/bin/env python3
"""As fenced_voter_vouches.py, but the node that the first recovery fences runs throughout, and is only cut off until the other is lost.

Right: the first `recover` needs the operator's false word that the node is off. The second does not say that no saved write is missing. It cannot know what the first one's shard went on to save,
so it warns, or states its premise.
Control: the first recovery is left out, so it may say so.
"""
import lib
from lib import *


def story():
    sim = Sim("--nodes", 5, "--pools", 5, "--shards", 1, "--memory-mb", 128, "--replace-after", "1h")
    save(sim.client, {"cart": b"old"})
    nodes = [m for m in sim.machines if m["role"] != "gateway"]
    kept, cut, *_ = [m for m in nodes if m["id"] in sim.locate("cart")["voters"]]
    reclaimed = [m for m in nodes if m not in (kept, cut)]
    rest = [m for m in sim.machines if m is not cut and m not in reclaimed]

    def recover(beside, *flags):
        done = subprocess.run(["nsenter", "--target", str(beside["pid"]), "--net", lib._binary, "recover", "--seed", beside["addr"],
                               "--secret-file", sim.path("sim/cluster.secret"), "--all-silent", *flags], capture_output=True, text=True)
        say(done.stdout + done.stderr)
        return done

    for m in reclaimed:
        done = sim.command("reclaim", "--machine", m["id"], "--notice", "15s")
        need(done.returncode == 0, f"no notice was given: {done.stderr}")
    time.sleep(19)
    need(len(voters := sim.locate("cart")["voters"]) == 2, f"the shard did not park on two voters: {voters}")
    sim.sever([cut], rest)
    time.sleep(6)
    if not CONTROL:
        expect("nothing shows that the lost machines are off" in recover(kept).stderr, "recover gave up a running machine without a fence or the operator's word")
        need("Done." in recover(kept, "--lost-are-off").stdout, "the first recovery failed")
    need(sim.command("reclaim", "--machine", kept["id"], "--notice", "0s").returncode == 0, "reclaim failed")
    plan = recover(cut, "--dry-run").stdout
    need("Rebuild" in plan, "there is no plan")
    expect(CONTROL or "no saved write is missing" not in plan, "a survivor that missed a recovery vouches that no saved write is missing")
    expect("COULD BE MISSING" in plan or "provided that each machine which an earlier `recover` gave up was off" in plan, "the plan hides its premise")
    return "the plan claims no more than is true"


check(story, private=True)
