#!/usr/bin/env python3
"""A cluster of six spot nodes grows to hundreds, in several cells and with 50 times its shards, through waves and under checked traffic.

    SPOTKV=path/to/spotkv test/growth/grow.py [--nodes 264] [--times 50] [--cell-machines N]

Only the size at which shards split is scaled down. At full size it needs about 16 cores, 30 GB and 20 minutes.
It exits 0 if no call failed, no answer was wrong and every key reads back. It prints the longest call of each phase, which only a quiet machine can judge.
It needs `go`, and user namespaces."""
import argparse, hashlib, os, sys
from concurrent.futures import ThreadPoolExecutor

HERE = os.path.dirname(os.path.abspath(__file__))
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(HERE, "..", "faults"))
import lib
from lib import *

POOLS, SPLIT_MB, VALUE, WRITERS = 6, 0.03, 2048, 16
parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--nodes", type=int, default=264)
parser.add_argument("--times", type=int, default=50)
parser.add_argument("--cell-machines")
options = parser.parse_args()
lib.TIME_LIMIT = 3600


def value(i):
    return hashlib.shake_128(b"%d" % i).digest(VALUE)


class Growing(Sim):
    def __init__(self):
        cells = ["--cell-machines", options.cell_machines] if options.cell_machines else []
        super().__init__("--nodes", POOLS, "--split-mb", SPLIT_MB, "--replace-after", "5s", "--memory-mb", 512, "--cpus", 2, *cells)
        self.keys, self.nodes, self.began = 0, POOLS, time.time()
        self.founded = self.shards()
        system("go", "build", "-o", self.path("spot_load"), os.path.join(HERE, "..", "faults", "testdata", "spot_load.go"))
        self.load = subprocess.Popen([self.path("spot_load"), "-gateways", f"127.0.0.1:{self.client.port}", "-size", "256", "-scale", "0.1"],
                                     stdin=subprocess.PIPE, stdout=open(self.path("load.log"), "w"))
        self.load.ends_by = signal.SIGKILL
        lib._processes.append(self.load)
        need(within(120, self.printed)[:1] == ["ready"], "the traffic did not start")

    def printed(self):
        return open(self.path("load.log")).read().splitlines()

    def shards(self):
        return within(60, self.status)["shards"]["total"]

    def phase(self, name, act):
        since = time.time()
        act()
        expect(within(300, self.healthy, pause=2), f"after {name}, {self.health()}")
        status = within(60, self.status)
        longest = sorted(int(line.split()[7]) for line in self.printed()[:-1] if line.startswith("second") and float(line.split()[1]) > since) or [0]
        cells = ", ".join(f"{c['shards']['total']} on {sum(m['cell'] == c['cell'] and not m.get('silent') for m in status['machines'])}" for c in status["cells"])
        say(f"{time.time() - self.began:5.0f} s  {name}: shards {cells}; each second's longest call: median {longest[len(longest) // 2]} ms, most {longest[-1]} ms; "
            f"{len(self.failures())} s with failures; load {os.getloadavg()[0]:.0f}")

    def failures(self):
        return [line for line in self.printed() if line.startswith("second") and " | " in line]

    def fill(self, shards):
        """Writes keys until there are so many shards. Those average about half of the size at which they split."""
        first, self.keys = self.keys, int(shards * SPLIT_MB * 1e6 * 0.55 / VALUE)

        def write(turn):
            client = Client(self.client.port)
            return {client("SET", f"fill:{i}", value(i)) for i in range(first + turn, self.keys, WRITERS)}
        replies = set().union(*ThreadPoolExecutor(WRITERS).map(write, range(WRITERS)))
        expect(replies == {"OK"}, f"new keys got {replies}")
        expect(within(600, lambda: self.shards() >= shards, pause=2), f"there are {self.shards()} shards, and not {shards}")

    def add(self, nodes):
        while self.nodes < nodes:
            for pool in range(POOLS):
                need(self.command("add", "--pool", f"pool-{pool + 1}", "--count", 1).returncode == 0, "sim add failed")
            self.nodes += POOLS
            time.sleep(1)

        def in_use():
            held = [m["replicas"] for m in self.status().get("machines", []) if not m.get("on_demand") and not m.get("silent")]
            return len(held) >= self.nodes and sum(n * len(held) > sum(held) / 3 for n in held) >= 0.7 * len(held)
        expect(within(900, in_use, pause=3), "over 30% of the machines hold less than a third of their share")

    def wave(self, pool, notice):
        need(self.command("reclaim", "--pool", f"pool-{pool}", "--notice", f"{notice}s", "--over", "5s").returncode == 0, "sim reclaim failed")
        time.sleep(notice + 20)

    def verdict(self):
        self.load.stdin.close()
        expect(self.load.wait() == 0, "; ".join([line for line in self.printed() if line.startswith("BROKEN")][:3] or self.printed()[-1:]))
        for first in range(0, self.keys, 200):
            expect(not (trouble := unread(self.client, {f"fill:{i}": value(i) for i in range(first, min(first + 200, self.keys))})), trouble)
        say(f"all {self.keys} keys read back; {self.printed()[-1]}")
        expect(not self.failures(), f"calls failed in {len(self.failures())} s, as in: {self.failures()[:1]}")
        expect(not (down := [m["id"] for m in self._json("machines") if m["state"] == "down"]), f"{down} ended by themselves")


def story():
    sim = Growing()
    sim.phase("calm", lambda: time.sleep(15))
    for pool, (share, notice) in enumerate([(0.1, 30), (0.45, 0), (1, 30)], 1):
        sim.phase("more machines", lambda: sim.add(share * options.nodes))
        sim.phase("splits", lambda: sim.fill(share * options.times * sim.founded))
        sim.phase(f"a pool goes with {notice} s of notice", lambda: sim.wave(pool, notice))
    sim.phase("calm", lambda: time.sleep(15))
    sim.verdict()
    cells = [c["shards"]["total"] for c in within(60, sim.status)["cells"]]
    expect(sum(n > 0 for n in cells) >= 2, f"the cells have {cells} shards")
    return f"{POOLS} spot nodes and {sim.founded} shards grew to {sim.nodes} and {sum(cells)}, in {len(cells)} cells, and no call failed"


check(story)
