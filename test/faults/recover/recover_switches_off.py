#!/usr/bin/env python3
"""As recover_cut_off_majority.py, but `recover` has a --fence-command, which switches machines off through the simulated provider.

First the command fails. Then it works. The application goes on writing through its gateway, which is cut off with the three voters.

Right: the first `recover` fails and changes nothing. After the second, the three are off, and no write that is confirmed is lost.
"""
import sys

sys.dont_write_bytecode = True
import lib
from lib import *


def story():
    sim = Sim("--nodes", 5, "--pools", 5, "--shards", 1, "--memory-mb", 256)
    saved = save(sim.client, {"before": b"x"})
    place = sim.locate("before")
    three = sorted(place["voters"], key=lambda name: name != place["leader"])[:3]
    island = [m for m in sim.machines if m["id"] in three or m["role"] == "gateway"]
    rest = [m for m in sim.machines if m not in island]
    sim.sever(island, rest)
    time.sleep(8)

    def recover(fence):
        done = subprocess.run(["nsenter", "--target", str(rest[0]["pid"]), "--net", lib._binary, "recover", "--seed", rest[0]["addr"],
                               "--secret-file", sim.path("sim/cluster.secret"), *three, "--accept-data-loss", "--fence-command", fence],
                              capture_output=True, text=True)
        say(done.stdout + done.stderr)
        return done

    done = recover("echo the cloud refuses; exit 3")
    expect(done.returncode != 0 and "the cloud refuses" in done.stderr and "Done." not in done.stdout, "recover went on after its fence command had failed")
    done = recover(f'nsenter --target {os.getpid()} --net "{lib._binary}" sim crash --dir "{sim.path("sim")}" --machine "$FENCE_NAME"')
    expect(done.returncode == 0 and "Done." in done.stdout, f"recover failed, or the first one had rebuilt the shard: {done.stderr}")
    states = {m["id"]: m["state"] for m in sim._json("machines")}
    expect(all((state == "down") == (name in three) for name, state in states.items()), f"{three} were given up, and the machines are {states}")

    def write(numbers):
        saved.update({f"order:{i}": b"paid" for i in numbers if sim.client("SET", f"order:{i}", "paid") == "OK"})

    write(range(3))
    while_cut = len(saved) - 1
    gateway = next(m for m in island if m["role"] == "gateway")
    for m in rest:
        for source, target in (gateway, m), (m, gateway):
            system("nsenter", "--target", source["pid"], "--net", "ip", "route", "del", "blackhole", target["addr"].split(":")[0])
    expect(within(60, lambda: sim.client("SET", "after", "x") == "OK"), f"no write is taken after the cut healed; {sim.health()}")
    write(range(3, 40))
    expect_saved(sim.client, saved, 10, "after the cut healed")
    return f"the three were switched off, {while_cut} writes were confirmed during the cut, and all {len(saved)} confirmed ones are there"


check(story, private=True)
